# After a rewind, the next leader went on alone

**Found by:** the full run of the tests, once other fixes had shifted a seeded schedule.

**How it showed:** In six of six simulated schedules, the generation after a live job's rewind had one host. The other two then cost another restart.

**Cause:** A new leader waited for the last generation's hosts only if that generation was live, and a rewind ends it.

**Fix:** It also waits for them if it was in that generation itself, and the job hasn't ended. In two of the six schedules, the deposed leader still joins later.

**Test:** `test_a_distant_rewind_still_ends_the_generation` in `tests/cluster/protocol/test_commands.py`, unchanged.

**Cost:** none.
