# A rotten `run.json` can't be rebuilt without its log

**Open, with no possible fix for the file itself.**

**Found by:** the operator's tools' tester, in a random sequence of commands.

**How it shows:** The run has lost its log, and a kept checkpoint's `run.json` is damaged too. After `recover`, training goes on rightly, but `verify` and `backup` give code 3.

**Cause:** The manifest has that file's hash, and only the lost entries had what it was made from.

**What was done:** `recover` says to copy it from a backup, or to `prune` that step. It could give the file up, as it does [a feed's rows](recover_of_a_feed_logs_a_step_whose_rows_are_gone.md). We didn't add a key to the log for that, since it takes two faults and no backup.

**Test:** An expected failure in `tests/store/test_open_limits.py`.
