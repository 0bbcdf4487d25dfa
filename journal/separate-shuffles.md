# A mixture's sources have separate shuffles

**The problem.** All sources were permuted with one key. The permutation walks the next power of two until it lands in range, so sources of 100,000 and 99,000 rows
drew the same row number 99% of the time. A text and its translation then met in one batch.

| The key has | Verdict |
|---|---|
| the source's place | No. One more source would reorder the others. |
| its fingerprint | Built first, since counts of rows are kept by fingerprint. But one edited row then reordered its whole source, so two runs that differ in a mask or a repair could no longer be compared step by step. The test that plants a row showed it. |
| its name | Chosen. A fork that renames a source records the earlier key. |

A dataset that has given rows can't change its shuffle without repeating some. So `Spec.after` lists those whose shuffle differs from the new spec's rule, in `start.kept_shuffles`.
It works both ways: a run's only data keeps the shared key in a new mixture, and a source keeps its own when it goes on alone.
An amendment is placed anew whenever the log is read, so the rule had to be a key of its stored spec, and not a habit of `after`.

A fork of an earlier mixture thus keeps the shared shuffle for every source that has begun. Switching at each one's next epoch was left out, since large sources seldom have one.
