# Superseding withdrew a parent's pending amendments unasked

**Found by:** a model, testing the `operator` part, with
`operator/undone_supersede_loses_the_parents_pending_amendments`.

**How it showed:** After the documented undoing, the parent trained without its lower rate.

**Cause:** The entry that ends the parent takes the place of all later amendments.

**Fix:** `fork --supersede` refuses, before it writes, until the user has withdrawn them. It can't know whether they
were meant for the fork.

**Test:** `tests/audit/test_amend_races.py`: `test_superseding_withdraws_no_amendment_unasked`.

**Cost:** One more command for such a fork.
