# A revived `--until` checkpoint was deleted

**Found by:** the model tester of the operator's tools (`operator/revived_until_checkpoint_is_deleted`).

**How it showed:** A log from during the last save was restored, and its own last checkpoint was gone. The resume revived the one that
`--until` had stopped at, and later deleted it.

**Cause:** A generation drops the pins of steps that have no checkpoint, and this one had none yet.

**Fix:** A revived checkpoint is pinned, as one that an older log takes up is. To carry only the old pin over would miss one that a failed
generation had dropped.

**Test:** `tests/store/test_catching_up.py`: `test_a_revived_checkpoint_that_the_log_never_named_stays`.

**Cost:** It stays until it is pruned.
