# An old run of a recurrent layer with dropout couldn't be forked

**Found by:** a model that tested the fixes to tracing (`tracing/old_recurrent_run_cannot_be_forked`).

**How it showed:** The fork was refused for a weight's shape. No release had this.

**Cause:** The new dropout changed the splits, and the fork chose its trace by the parameters' names alone.

**Fix:** It compares their shapes, splits and orientation too.

**Test:** `tests/frozen/test_mended_models.py`.

**Cost:** none.
