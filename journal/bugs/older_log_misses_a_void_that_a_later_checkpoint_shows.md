# An older log misses a void that only a later checkpoint shows

**Found by:** the second model tester of the stores (`older_log_misses_a_void_that_a_later_checkpoint_shows`).

**How it showed:** A backup from during a bad host's stay was copied over the run. It resumed from wrong bits, and a redone step then ended
the job with code 4.

**Cause:** Only the marks of the log's own checkpoints are read, and the backup's have none.

**Fix:** **Open.** None was tried, for lack of time. A mark past the log's end stays after it is heeded, so the log would have to record
which ones it has heeded.

**Test:** `tests/store/test_catching_up.py`: `test_a_mark_past_the_logs_end_is_heeded_too`, an expected failure.

**Cost:** None.
