# A machine that failed its self-test kept its wrong steps

**Found by:** the model tester of the clients' record, with `self_test_failure_voids_nothing`. Release 0.3.0 has it.

**How it showed:** A machine went wrong in every call of a kernel, and the ranks restarted before a spot check had caught it. It failed the self-test and was only quarantined. The others trained on from its wrong checkpoint, and exited with 0.

**Cause:** Only a spot check made a finding, and a lasting fault never got as far as one again.

**Fix:** A wrong answer in the self-test, or in the check of the weights' rounding, is a finding if the checkpoint holds that machine's uncleared steps and some host has passed with the same kernels.
Its steps are voided, their checkpoints are set aside, and it is barred. Otherwise no later sweep clears those steps.

**What failed:** The first fix asked for neither, and deleted the checkpoints. A model that tried it showed that a bad build on all hosts barred them, that a newcomer voided another's steps,
and that a whole run under `layout.isa = "numpy"` was voided. Steps of other kernels no longer count.

**Open:** If the install goes bad on all hosts of a live job, the first to report is barred, and the job may wait for `min_hosts`. A model tester showed that with `all_fail_the_self_test_mid_job_bars_one_and_hangs`. Release 0.3.0 had no such bar.
Asking that another host pass afterwards was not tried: where the job needs the bad host, none gets that far, so its wrong steps would stay.

**Open** too: a failed self-test still voids nothing if spot checks are off, in `reference`, or when no host has passed. The run can finish on wrong weights, with those steps listed as not cleared.
A model tester of the fix showed the first with `self_test_failure_without_spot_checks_voids_nothing`, and saw the second once. With spot checks off the log names no machines, so it can't say whose steps to void.
No fix was coded for those two. The first fix voided in the third case, but took a bad build for a bad machine, and nothing else was tried.
`test_its_steps_are_voided_with_no_spot_checks` is expected to fail, and passes with spot checks. The other two cases have no expected failure of their own.

**Test:** `tests/cluster/protocol/test_failed_self_test.py` and `tests/cluster/test_self_test.py`.

**Cost:** A bad build on one sound machine of several costs its uncleared steps, and a `readmit`.
