# A replay with the run's own config accused it once its source had changed

**Found by:** a model tester of the audits (`replay_with_its_config_accuses_a_run_whose_source_went_on`).

**How it showed:** The export that a run began from was written again. `replay --config` then gave code 4, or 2 once it was deleted, though
`train` took that config. Release 0.3.0 has it too.

**Cause:** Only training let the run's own copy of the weights stand in for the source.

**Fix:** If the source can't be read, a replay takes the run's copy and says so. If the recorded source has other weights now, the config is
refused with that reason. To take the copy then too gave a false pass (`replay_says_ok_to_other_starting_weights`), and was undone.

**Test:** `tests/audit/test_brought.py`: `test_a_config_needs_no_source_of_which_the_run_has_a_copy`.

**Cost:** None.
