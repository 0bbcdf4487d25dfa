# A leader with a notice dropped the full save of a kept step

**Found by:** a model tester.

**How it showed:** After SIGTERM to a fleet's leader, a `keep_every` step never got its full checkpoint, so its chain was kept for ever.

**Cause:** The leader stepped down at once, and no later leader can save a step that the hosts have passed.

**Fix:** It waits, within its notice, while the log shows that a save under way is owed.

**Test:** `tests/cluster/protocol/fleet/test_owed_saves.py`. A killed leader still drops the save, which is an expected failure there.

**Cost:** The election may come later in the notice.
