# An amendment after a void was taken for a wrong step

**Found by:** a tester of the fixes to ranks, a model (`ranks/amendment_after_a_void_is_taken_for_a_wrong_step`).

**How it showed:** A void landed on a checkpoint, and the learning rate was amended while the job waited for a host.
Sound hosts then voided sound steps, or ended with code 4, at every restart. No release had this bug.

**Cause:** With no step to redo, the first new step is compared with its voided try. That try had the old spec.

**Fix:** A try counts only if its generation had the spec that the step has now, which the log's states tell. That covers
withdrawals, and a rewind to the void's step. Skipping the comparison after any amendment would have been simpler, but
a change of `cluster.min_hosts` would then end the search for older wrong steps. After a change of spec, the step is
[taken once more as it was](amended_next_step_ends_the_search_for_wrong_steps.md).

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** none.
