# Sweeps under another `layout.isa` cleared the old kernels' steps

**Found by:** the model tester of the clients' record, as a lead. The simulator showed it.

**How it showed:** After a change of `layout.isa`, the last steps before it were listed as cleared, though no check of their kernels had followed them.

**Cause:** A kind's name doesn't say which instruction set computed it.

**Fix:** At such a change every machine counts as back on other cores, so its steps that were not cleared stay so.

**Test:** `tests/cluster/protocol/test_other_kernels.py`.

**Cost:** That holds even if the new setting only names the set that the hosts were using.
