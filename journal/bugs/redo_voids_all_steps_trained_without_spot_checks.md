# One differing redo voided all steps that had been trained with no spot checks

**Found by:** the tester of the record under faults, a model
(`history/redo_voids_all_steps_trained_without_spot_checks`).

**How it showed:** The reference trained 1,010 steps, and three hosts went on. A bad replacement's redo differed, and
the run went back to step 0.

**Cause:** The void went back through all adjoining steps that weren't cleared, whoever had computed them.

**Fix:** It goes back only through steps that a known machine still answers for (`Checks.awaiting_sweep`). Likewise a
readmitted machine, whose earlier steps were all voided, answers only for its present stay (`Checks.marks`).

**Test:** `tests/cluster/protocol/test_voiding.py`.

**Cost:** None.
