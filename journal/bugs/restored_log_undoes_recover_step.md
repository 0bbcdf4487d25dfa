# A restored log undid `recover --step`

**Found by:** a model, testing the `operator` part, with `restored_log_undoes_recover_step`.

**How it showed:** `train` went on from the steps that had been given up.

**Cause:** That entry had no intent and left no marks.

**Fix:** It has both, as a rewind does.

**Test:** `tests/store/test_undone_rewinds.py`: `test_a_restored_log_doesnt_bring_back_what_a_recovery_gave_up`.

**Cost:** None.
