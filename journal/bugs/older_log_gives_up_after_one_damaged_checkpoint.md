# An older log gave up after one damaged checkpoint

**Found by:** a model, testing the new code, with `data/older_log_gives_up_after_one_damaged_checkpoint`. No release had
it.

**How it showed:** The newest had a bad block, and the whole one before was never taken.

**Cause:** Only lengths and headers were checked before the log went forward, and it can't come back.

**Fix:** Every byte is checked first.

**Test:** `tests/store/test_restores.py`: `test_an_older_log_still_finds_a_whole_checkpoint`.

**Cost:** Each host that starts on such a log reads one whole checkpoint.
