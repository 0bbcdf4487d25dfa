# One failed start kept an older log from its checkpoints

**Found by:** a model, testing the new code, with `data/one_failed_start_disables_the_older_logs_catch_up`. No release
had it.

**How it showed:** After the advised restore of the checkpoints, `train` still ended with code 3.

**Cause:** Only folders of the log's last generation, or later ones, counted, and the failed start had added
generations.

**Fix:** They count from the last generation that committed a step.

**Test:** `tests/store/test_restores.py`: `test_an_older_log_still_finds_a_whole_checkpoint`.

**Cost:** None.
