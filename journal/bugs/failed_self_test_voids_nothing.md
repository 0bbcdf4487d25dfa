# A machine that failed its self-test kept its wrong steps

**Found by:** the model tester of the clients' record, with `self_test_failure_voids_nothing`. Release 0.3.0 has it.

**How it showed:** A machine went wrong in every call of a kernel, and the ranks restarted before a spot check had caught it. It failed the self-test and was only quarantined. The others trained on from its wrong checkpoint, and exited with 0.

**Cause:** Only a spot check made a finding, and a lasting fault never got as far as one again.

**Fix:** A wrong answer in the self-test, or in the check of the weights' rounding, is a finding if the checkpoint holds that machine's uncleared steps and some host has passed with the same kernels.
Its steps are voided, their checkpoints are set aside, and it is barred. Otherwise no later sweep clears those steps.

**What failed:** The first fix asked for neither, and deleted the checkpoints. A model that tried it showed that a bad build on all hosts barred them, that a newcomer voided another's steps,
and that a whole run under `layout.isa = "numpy"` was voided. Steps of other kernels no longer count.

That fix [barred sound hosts](bad_install_on_a_live_job_bars_sound_hosts.md) and [missed three cases](unwitnessed_self_test_leaves_wrong_steps.md). One rule has replaced it.

**Test:** `tests/cluster/protocol/test_failed_self_test.py` and `tests/cluster/test_self_test.py`.

**Cost:** A bad build on one sound machine of several costs its uncleared steps, and a `readmit`.
