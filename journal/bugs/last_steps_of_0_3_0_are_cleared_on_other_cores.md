# The last steps of release 0.3.0 are cleared by other cores

**Found by:** a model, testing the search for older wrong steps, with `voids/last_steps_of_0_3_0_are_cleared_on_other_cores`.

**How it showed:** A run was upgraded and went on on other cores of the same machine. Their sweeps cleared its last 9 steps.

**Cause:** Release 0.3.0 recorded no cores, and `next_generation` takes unknown cores for the same ones.

**Fix:** **Open.** None has been tried yet. Unknown cores should count as other cores.

**Test:** `tests/cluster/protocol/test_one_machine.py`: `test_steps_on_cores_that_no_entry_names_are_not_cleared_by_later_sweeps`.
