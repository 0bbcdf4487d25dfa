# A fork that was cut off forgot its parent's bad machines

**Found by:** a model tester of the core, with the script `fork_that_is_cut_off_forgets_its_parents_bad_machines`.

**How it showed:** Killed after its first entry, the fork let a barred machine train it alone.

**Cause:** The doubts came in a second entry.

**Fix:** The first entry names those machines.

**Test:** `test_a_fork_keeps_its_parents_machines_in_doubt` in `tests/audit/test_lasting_verdicts.py`.
