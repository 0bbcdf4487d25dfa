# A joiner that owned nothing was passed over as an heir

**Found by:** a model, when `test_an_heir_that_rebuilds_a_shard_wrongly_commits_nothing_wrong` failed in 5 of 10 runs on crowded cores.

**How it showed:** A lost host's only shard went to an owner with a pace of 1.0002 and as large a shard of its own. The joiner never rebuilt anything. No bit was wrong.

**Cause:** Heirs are ranked by their work over their cores times their pace, and what they own only breaks ties. A joiner's pace is 1, so any noise above that won.

**Fix:** For heirs, no pace counts as more than 1. Evening out the loads still uses the whole pace.

**Test:** `tests/fleet/table/test_table.py`: `test_an_owner_that_is_a_little_faster_than_usual_is_no_likelier_heir`. The first test is unchanged.

**Cost:** A host that is up to a fifth faster than usual inherits no more than the others. That was not timed.

**It came back** once slow leaves lowered the pace of a host that owns nothing, and the first test failed in 2 of 3 runs on crowded cores. Such a host had paces down to 0.97 on quieter ones.
Now it counts as usual for heirs down to a pace of 0.7, so a rebuild may wait for a somewhat slower heir. That bound is a judgement, and was not timed.
`test_a_host_that_owns_nothing_is_the_first_heir_unless_it_is_far_slower` holds the rule. The first test is unchanged again.
