# A second `recover` dropped the evidence that the first had logged

**Found by:** the tester of the core, a model, with `second_recover_drops_the_evidence_that_the_first_logged`.

**How it showed:** After an undone rewind, wrong weights passed `verify` and `export`.

**Cause:** A checkpoint past the log's end was taken to know all that the log did, though a recovery had added to the log since.

**Fix:** That holds only for a checkpoint that no recovery or rewind has seen. For any other, the evidence of both is joined.

**Test:** `tests/store/test_repairs.py`: `test_a_second_recovery_keeps_the_evidence_that_the_first_logged`.

**Cost:** None.
