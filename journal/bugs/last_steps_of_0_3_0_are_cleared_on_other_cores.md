# The last steps of release 0.3.0 are cleared by other cores

**Found by:** a model, testing the search for older wrong steps, with `voids/last_steps_of_0_3_0_are_cleared_on_other_cores`.

**How it showed:** A run was upgraded and went on on other cores of the same machine. Their sweeps cleared its last 9 steps.

**Cause:** Release 0.3.0 recorded no cores, and `next_generation` takes unknown cores for the same ones.

**Fix:** Every machine whose cores no entry names is `thinned`. The same mistake was worse after 0.2.0, whose states have no `since`:
its last steps were cleared even by other machines. Such a state now keeps the gaps that thinning adds.

**Test:** `tests/cluster/protocol/test_one_machine.py`: `test_steps_on_cores_that_no_entry_names_are_not_cleared_by_later_sweeps` and `test_nor_are_the_last_steps_of_release_2`.

**Cost:** The last steps before an upgrade stay listed as not cleared, also on the same cores.
