# A machine that failed its self-test kept its wrong steps

**Found by:** the model tester of the clients' record, with `self_test_failure_voids_nothing`. Release 0.3.0 has it.

**How it showed:** A machine went wrong in every call of a kernel, and the ranks restarted before a spot check had caught it. It failed the self-test and was only quarantined. The others trained on from its wrong checkpoint, and exited with 0.

**Cause:** Only a spot check made a finding, and a lasting fault never got as far as one again.

**Fix:** A wrong answer in the self-test, or in the check of the weights' rounding, is a finding if that machine answers for any step. Its steps are voided and it is barred.
If no other host is left, the job voids them and ends with code 4, and the machine is only in doubt.

**Test:** `tests/cluster/protocol/test_failed_self_test.py` and `tests/cluster/test_self_test.py`.

**Cost:** A bad build on a sound machine now costs that machine's uncleared steps, and a `readmit`.
