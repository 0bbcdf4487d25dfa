# A fork guessed the step of an amendment that an older log had left open

**Found by:** a model that tested the operator's tools, as a lead with no script. No release had it.

**How it showed:** A fork of a later checkpoint's folder counted rows as if the amended batch had begun at the log's end.

**Cause:** The amendment is in the log, so it was taken as known, though its step is not.

**Fix:** An open one counts as lost, so the fork needs `--reshuffle` if it changed the rows.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
