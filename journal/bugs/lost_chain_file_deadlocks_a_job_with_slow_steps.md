# A broken chain deadlocked a job with slow steps

**Found by:** the core's tester, a model, with `lost_chain_file_deadlocks_a_job_with_slow_steps` and `copied_run_with_slow_steps_can_never_resume`.

**How it showed:** With saved sums and steps of a second or more, "A full save follows" was the job's last word, and SIGTERM saved nothing. A large run that `tar` had moved never resumed, since its files counted as changed.

**Cause:** Our fix for a lost base holds increments back until a full save. But such ranks wait for their last increment's commit before they read the order to save. That fix's test had fast steps, and the simulator's ranks don't wait there.

**Fix:** The leader's orders say that the chain is broken. A rank then stops waiting once a full save is ordered that it has not begun. Any other order to save still waits, so a lost host costs no more than before.

**Test:** `test_a_lost_file_of_the_chain_gets_a_full_save_and_costs_no_step` in `tests/cluster/test_increments.py`, with ranks that wait for each increment.

**Cost:** One field of the protocol.
