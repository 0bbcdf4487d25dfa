# A host with a config couldn't follow the advice for an amendment's moved data

**Found by** the model tester of connectors: `connectors/advice_for_moved_data_fails_with_a_config`.

**How it showed.** The advised `--set` was refused.

**Cause.** That option names a moved file only for a host with no config.

**Fix.** The message says so.

**Test.** `tests/audit/test_moved_inputs.py`: `test_a_host_with_a_config_is_told_to_leave_it_out_for_an_amendments_moved_data`.

**Cost.** None.
