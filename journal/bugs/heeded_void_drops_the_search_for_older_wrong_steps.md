# A void that an older log heeds starts no search

**Found by:** the second model tester of the stores (`heeded_void_drops_the_search_for_older_wrong_steps`).

**How it showed:** `log/` was restored after a host was named, and before the search for its older wrong steps had ended. `train` gave 0,
and those steps stayed wrong and were listed as cleared.

**Cause:** The mark's void is logged as a plain rewind, so no redo is compared with its first try.

**Fix:** The rewind carries the fault, with this log's own steps and checkpoints, so the host is barred and the leader searches as after any void.
The lost entries may have shown that sweeps miss this fault, so no earlier step stays cleared. With real hosts
(`restored_log_repeats_void_and_search`), 370 of 400 steps were wrong in both tries before the fix, and none after it.

**Test:** `tests/store/test_catching_up.py`: `test_a_void_that_an_older_log_heeds_can_start_a_search`, and `tests/frozen/test_noted_voids.py`.

**Cost:** A key, `repeats`. A host that the lost entries had readmitted must be readmitted again.
