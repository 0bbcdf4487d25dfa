# A joiner that owned nothing was passed over as an heir

**Found by:** a model, when `test_an_heir_that_rebuilds_a_shard_wrongly_commits_nothing_wrong` failed in 5 of 10 runs on crowded cores.

**How it showed:** A lost host's only shard went to an owner with a pace of 1.0002 and as large a shard of its own. The joiner never rebuilt anything. No bit was wrong.

**Cause:** Heirs are ranked by their work over their cores times their pace, and what they own only breaks ties. A joiner's pace is 1, so any noise above that won.

**Fix:** For heirs, no pace counts as more than 1. Evening out the loads still uses the whole pace.

**Test:** `tests/fleet/table/test_table.py`: `test_an_owner_that_is_a_little_faster_than_usual_is_no_likelier_heir`. The first test is unchanged.

**Cost:** A host that is up to a fifth faster than usual inherits no more than the others. That was not timed.
