# `stored_job` dropped the run's held-out data

**Found by** a model tester of the audits: `stored_job_drops_the_runs_held_out_data`. Release 0.3.0 has it.

**How it showed.** A config's run that went on with `stored_job` logged no held-out loss, and didn't say so.

**Cause.** Only what was passed was held out.

**Fix.** If nothing is passed, it has what a start with no config has, or warns that it can't be read.

**Test.** `tests/audit/test_moved_inputs.py`: `test_a_stored_job_has_the_runs_held_out_data_if_that_is_there`.

**Cost.** It reads the held-out files.
