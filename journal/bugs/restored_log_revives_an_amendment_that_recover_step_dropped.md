# A restored log revived an amendment that `recover --step` had dropped

**Found by:** a model, testing the `store` part, with `restored_log_revives_an_amendment_that_recover_step_dropped`.

**How it showed:** `train` gave committed steps other bits, in silence.

**Cause:** A fix brought this. Any logged intent was taken for an amendment made since the restore.

**Fix:** An intent records the last generation that had a folder, and excuses only checkpoints up to that one.

**Test:** `tests/store/test_undone_rewinds.py`: `test_nor_an_amendment_that_it_dropped`.

**Cost:** None.
