# The planted sweep was found by another symptom first

**Found by:** CI.

**How it showed:** `test_a_planted_bug_is_found[delete_whatever_is_not_committed]` got "a leave or a join lost a step", where it demands a damaged checkpoint.

**Cause:** The test stopped at the first broken rule. In seed 80 the planted sweep deletes a shard, the job notices before its commit, and a step is redone. That seed passes without the plant.

**Fix:** For that plant, the test goes on past that one symptom, and still demands the same finding in the same seeds. Seed 179 gives it.

**Test:** itself.

**Cost:** None.
