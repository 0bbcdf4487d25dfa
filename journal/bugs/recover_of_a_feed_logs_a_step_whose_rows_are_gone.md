# A feed's lost rows failed `verify` and every `backup` for good

**Found by:** the promise check, with `recover_of_a_feed_logs_a_step_whose_rows_are_gone`.

**How it showed:** A restore removed later rows, but left a later checkpoint. After the advised `recover`, training went on rightly, but `verify` and every `backup` gave code 3. In 0.5.0 only `verify` did.

**Cause:** `recover` had a way to give up every kind of lost file but rows. So one rotten file of rows with no copy did the same.

**Fix:** `recover` reads the rows, and logs which saved steps have lost theirs. As for a skipped entry, `verify` then passes with a note, unless its `--head` is from before. Rows that a resume needs are never given up, and a rewind takes the entry back.

A reviewer found that a head still passed if its step was committed but not yet saved. It now covers every committed step.

We didn't excuse every step that has no record, since `verify` would then miss rows that are lost later. Nor did we let `backup` alone pass, since a copy that it calls whole must verify.

**Test:** the last four of `tests/audit/test_fed_runs.py`, and `tests/frozen/lost_files`.

**Cost:** The key `lost_rows`, and one read of all rows in each `recover`.
