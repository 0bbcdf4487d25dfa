# A mixture's sources have separate shuffles

**The problem.** All sources were permuted with one key. The permutation walks the next power of two until it lands in range, so sources of 100,000 and 99,000 rows
drew the same row number 99% of the time. A text and its translation then met in one batch.

| The key has | Verdict |
|---|---|
| the source's place or name | No. A fork may add or rename a source, or train on one alone, and each must go on in its epoch. |
| its fingerprint | Chosen. The counts of rows taken are already kept by fingerprint. |

A dataset that has given rows can't change its shuffle without repeating some. So `Spec.after` lists those whose shuffle differs from the new spec's rule, in `start.kept_shuffles`.
It works both ways: a run's only data keeps the shared key in a new mixture, and a source keeps its own when it goes on alone.
An amendment is placed anew whenever the log is read, so the rule had to be a key of its stored spec, and not a habit of `after`.

A fork of an earlier mixture thus keeps the shared shuffle for every source that has begun. Switching at each one's next epoch was left out, since large sources seldom have one.
