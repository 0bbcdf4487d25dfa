# `verify` didn't say that another run had its parent's place

**Found by:** a model tester of the audits, as a lead. No release had it.

**How it showed:** A fork passed as if its parent had been checked for wrong results.

**Cause:** Any run at that path was read as the parent.

**Fix:** If that run has another spec, `verify` notes that the parent was not checked.

**Test:** `tests/store/test_lost_voids.py`: `test_another_run_in_the_parents_place_vouches_for_no_fork`.

**Cost:** None. A new run of the same spec there still gets no note.
