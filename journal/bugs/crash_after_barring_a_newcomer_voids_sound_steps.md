# A crash just after a newcomer was barred voided sound steps

**Found by:** a tester of the fixes to ranks, a model (`ranks/crash_after_barring_a_newcomer_voids_sound_steps`).

**How it showed:** A bad host joined at a checkpoint and was barred. The next generation was killed before its first step.
The restart voided that sound checkpoint, the only one, and began again from step 0. No release had this bug.

**Cause:** The search for older wrong steps ends where the barred host began. That was read from the present state,
which forgets it at the first generation without that host.

**Fix:** It is read from the state that the void's own entry carries, so no new key is needed.

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** none.
