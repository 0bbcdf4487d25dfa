# A fork took an abandoned state after a lost entry

**Found by:** a model that tested the operator's tools (`operator/fork_takes_an_abandoned_state_after_a_lost_entry`).

**How it showed:** `fork --step` took a rewound checkpoint, though the run had been amended and had passed that step.

**Cause:** With the redone step's entry skipped, there was no digest to compare.

**Fix:** The amendments of then and now are compared in its place.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
