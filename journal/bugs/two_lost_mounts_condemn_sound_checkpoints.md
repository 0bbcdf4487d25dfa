# Two hosts that had lost their mount condemned sound checkpoints

**Found by:** a model, testing the `history` part, with `history/two_lost_mounts_condemn_sound_checkpoints`.

**How it showed:** The job fell back, or every host ended with code 3.

**Cause:** Under an empty mount point a manifest was missing, which was damage, and two hosts confirm damage.

**Fix:** A host that has seen the run, and now sees neither its log nor its specs, has lost the store. It is left out.

**Test:** `tests/store/test_passing_faults.py`: `test_a_store_that_stays_empty_is_unavailable`.

**Cost:** None.
