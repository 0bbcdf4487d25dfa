# A script with only `data` seemed to have its model checked

**Found by:** a model tester of the audits (`replay_passes_edited_model_if_job_is_under_main`).

**How it showed:** `replay --script` passed an edited model with the usual words, if the script made its `Job` under `__main__`. Release
0.3.0 has it too.

**Cause:** Without `job` it takes `data`, as documented, but didn't say which.

**Fix:** It says that only the data is compared.

**Test:** `tests/audit/test_brought.py`: `test_a_script_with_only_data_says_that_no_model_is_compared`.

**Cost:** None.
