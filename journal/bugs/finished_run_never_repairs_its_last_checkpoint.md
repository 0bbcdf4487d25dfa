# Training again didn't repair a finished run's last checkpoint

**Found by:** a model, testing the `store` part, with `store/finished_run_never_repairs_its_last_checkpoint`.

**How it showed:** `train`, which the guide advises, exited with 0, and the final weights were still damaged.

**Cause:** A host took the run for finished from the log alone.

**Fix:** A command that has nothing to train reads that checkpoint first, twice if it is damaged. The job then goes on
from the one before, as after any damage.

**Test:** `tests/store/test_restores.py`: `test_training_again_repairs_the_checkpoint_that_a_job_ended_at`.

**Cost:** Each `train` or `join` that finds its last step saved reads one whole checkpoint.
