# `verify --export` accused an export whose step's record was lost

**Found by:** a model that tested the operator's tools, as a lead with no script.

**How it showed:** It said that the log has "no such step".

**Cause:** No digest was taken for another digest.

**Fix:** A committed step with no record and no checkpoint leaves the export unchecked.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
