# A fork didn't check the rows of a dataset that can't be pickled

**Found by** a model tester of the fixes to data, as a lead with no script.

**How it showed.** A fork of a run of 0.3.0 took a class that stated the run's fingerprint but had other rows, with only a warning.

**Cause.** The check computes a step again on a rank, which couldn't get the dataset.

**Fix.** The fork's own process then computes it, also for a process's lock or a pointer, which fail with other errors (`fork_of_an_old_run_crashes_on_a_process_lock`).

The report's other case, a fork that drops a source, can't be checked. Release 0.3.0 recorded nothing of such a class's rows but the steps' digests, and a step needs the dropped source's rows too. The fork says so, and the class answers for its stated fingerprint, as it did in 0.3.0.

**Test.** `tests/data/test_stated_rows.py`: `test_so_it_does_if_no_rank_can_get_the_dataset`.

**Cost.** That step takes the plain interpreter's time.
