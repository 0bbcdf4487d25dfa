# A rank that was killed before every save restarted for ever

**Found by:** the tester of `cluster`, a model, with `cluster/rank_killed_before_every_save_restarts_without_bound.py`.

**How it showed:** Seventy generations began at step 0.

**Cause:** Kills were counted for each step, and nothing counted generations without a save.

**Fix:** After three, the job saves as often as it can until it has redone the lost steps. After 100 it ends with 75. Those saves are interim ones. At first they counted towards `checkpoint.keep`, and a tester of the fix showed that they then pushed out the checkpoints before a NaN.

**Test:** `test_ranks_that_are_killed_before_every_save_save_earlier` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** More checkpoints during such a redo.
