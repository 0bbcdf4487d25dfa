# One bad `run.json` made `recover` advise starting over

**Found by:** a model, testing the `store` part, with `one_bad_run_json_makes_recover_advise_starting_over`.

**How it showed:** With no log, it gave code 3 and offered `--step 0`.

**Cause:** It took the checkpoint for an old release's, and offered only steps that the empty log kept.

**Fix:** It passes over that checkpoint and says so. Its advice names the highest step that works.

**Test:** `tests/store/test_recovery_choice.py`: `test_with_no_log_it_passes_over_a_checkpoint_whose_description_is_damaged`.

**Cost:** None.
