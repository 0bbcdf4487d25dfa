# A rewind into a log's gap started over beside whole checkpoints

**Found by:** the model tester of the operator's tools (`operator/run_starts_over_beside_checkpoints_in_a_gap`).

**How it showed:** After an older log was brought forward, `rewind --to 45` resumed from step 0, though the checkpoint of step 40 was there.

**Cause:** Only the newest checkpoint and those of amendments were taken up.

**Fix:** So are those at a multiple of `keep_every`.

**Test:** `tests/store/test_catching_up.py`: `test_those_of_keep_every_are_taken_up_too`.

**Cost:** An entry for each.
