# Held-out text was read from another field

**Found by:** a model, testing the clients, with `held_out_text_is_read_from_another_field`.

**How it showed:** One file had two held-out losses in one log.

**Cause:** Named sets and `eval` didn't take the run's `field`.

**Fix:** They take it if their files have it. A set on a run's record is read as it was.

**Test:** `tests/data/test_new_files.py`: `test_held_out_text_is_read_from_the_field_that_the_run_trains_on`.

**Cost:** Such a set's loss jumps when a run restarts with its config.
