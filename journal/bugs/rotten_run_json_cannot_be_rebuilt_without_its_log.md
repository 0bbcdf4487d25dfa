# A rotten `run.json` can't be rebuilt without its log

**Found by:** the operator's tools' tester, in a random sequence of commands.

**How it shows:** The run has lost its log, and a kept checkpoint's `run.json` is damaged too. After `recover`, training goes on rightly, but `verify` and `backup` give code 3.

**Cause:** The manifest has that file's hash, and only the lost entries had what it was made from.

**Fix:** `recover` gives the file up, by writing a mark with its hash in its place. The mark travels with the checkpoint, so the log needs no key for it.

**Test:** `test_a_run_whose_log_is_lost_gets_over_a_rotten_description` in `tests/store/test_open_limits.py`.
