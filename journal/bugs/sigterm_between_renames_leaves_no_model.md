# A signal between an export's renames left no model

**Found by:** a model tester of the operator's tools (`sigterm_between_renames_leaves_no_model`).

**How it showed:** After SIGTERM at that moment, the earlier model was only in hidden files. Release 0.3.0 leaves no model either.

**Cause:** The signal ended the process at once, so nothing undid the renames.

**Fix:** Stop signals take effect after the last rename.

**Test:** `tests/test_userfiles.py`: `test_a_stop_signal_waits_for_the_last_rename`.

**Cost:** None.
