# A sound newcomer turned the search for wrong steps off

**Found by:** a tester of the fixes to voids, a model (`voids/sound_newcomer_turns_the_search_off`).

**How it showed:** A sound host joined a bad one, and their void landed on the checkpoint at which it had joined. 400 wrong steps stayed, listed as cleared.

**Cause:** The voided try was ignored if any suspect had begun only there, and a doubt has two.

**Fix:** It is ignored only if all had.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** If the newcomer was the bad one, the steps of one sound checkpoint are redone. It is set aside, not deleted.
