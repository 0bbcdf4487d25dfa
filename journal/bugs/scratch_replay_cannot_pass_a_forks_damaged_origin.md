# A replay in a scratch store couldn't pass a fork's damaged origin

**Found by:** a model that tested the operator's tools (`operator/scratch_replay_cannot_pass_a_forks_damaged_origin`). No release
had it.

**How it showed:** It gave 3 for good, and blamed a temporary folder.

**Cause:** The origin and the state that was computed again both have generation 0, so the second try found the first one's
scratch run.

**Fix:** A try from another checkpoint is named by its manifest's hash.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
