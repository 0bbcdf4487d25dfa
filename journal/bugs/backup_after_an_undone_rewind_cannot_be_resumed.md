# A backup that saw a rewind couldn't be resumed once that was undone

**Found by:** a model, testing the `store` part, with `backup_after_an_undone_rewind_cannot_be_resumed`.

**How it showed:** Code 3, and `recover` then gave up its steps.

**Cause:** The copy kept its `voided` marks. Any tool that deletes nothing leaves them too.

**Fix:** A mark names the log's head at the time. A log that has that entry, and keeps the checkpoint, outranks it. `backup` also deletes the empty marks of 0.5.0.

**Test:** `tests/store/test_undone_rewinds.py`: `test_a_backup_that_saw_the_rewind_follows`.

**Cost:** The marks' format changed, and a rewind reads each manifest that it marks.
