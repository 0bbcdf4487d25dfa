# An increment that `recover` passed over lost its chain

**Found by:** a model, testing the `store` part, with `passed_over_increment_loses_its_chain`.

**How it showed:** `export` of its folder failed after the next full save.

**Cause:** The log accounts only for the chains of kept and voided increments.

**Fix:** The sweep, `prune` and `backup` share one deleter, which spares what any remaining manifest is built on. The fold is unchanged, so old logs read as before.

**Test:** `tests/store/test_lasting_chains.py`: `test_so_does_one_that_a_recovery_passed_over`.

**Cost:** Such a chain takes space until the user deletes the increment's folder.
