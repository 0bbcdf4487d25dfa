# A run that had gone forward past an amendment couldn't be replayed

**Found by:** a model, testing the new code, with `data/replay_refuses_an_amended_run_after_a_catch_up`. No release had
it.

**How it showed:** `replay` said that the record of the step before the amendment was lost.

**Cause:** A replay needs that step's digest, and the log had neither its record nor its checkpoint.

**Fix:** The log takes up the checkpoints at its amendments too, if they are there.

**Test:** `tests/store/test_restores.py`: `test_an_older_log_takes_up_the_checkpoint_of_its_amendment_too`.

**Cost:** None.
