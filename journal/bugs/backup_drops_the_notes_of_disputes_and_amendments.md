# A backup lacked the intents of disputes and amendments

**Found by:** the tester of the operator's tools, a model, with `backup_drops_the_notes_of_disputes_and_amendments`.

**How it showed:** A copy that lost its log recovered with 0, passed a disputed step, and dropped an amendment.

**Cause:** `backup` copied the notes of voids, but no intents.

**Fix:** The intents of the entries that it copies are committed with them. It reads them before the checkpoints, since a later save lets the run delete them.

**Test:** `tests/store/test_repairs.py`: `test_a_backup_that_loses_its_log_still_knows_of_an_amendment` and the next.

**Cost:** A listing, and a few requests for each intent.
