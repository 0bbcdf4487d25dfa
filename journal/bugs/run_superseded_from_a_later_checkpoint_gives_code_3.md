# A run that was superseded from a checkpoint past its log gave code 3

**Found by:** the model tester of the operator's tools, as a lead with no script.

**How it showed:** After the advised fork of a folder, with `--supersede`, the old run's hosts said that its log lacked an amendment.

**Cause:** They tried to bring the log forward, and no later checkpoint has the amendment that ends the run.

**Fix:** A superseded run's log stays as it is.

**Test:** `tests/store/test_catching_up.py`: `test_a_run_superseded_from_a_later_checkpoint_ends`.

**Cost:** None.
