# An edit for rare rows passed as an upgrade

**Found by:** a model that tested the fixes to tracing (`tracing/edit_beyond_the_first_rows_passes_as_an_upgrade`).

**How it showed:** On a run of 0.2.0, a class's weight in a buffer, another padding id and a new mask all resumed as the
old module.

**Cause:** The comparison of two captures ignored tables, equalities, and the numbers 0 and 1, and tried 16 rows.

**Fix:** It compares tables by value, each comparison with its constants, and the choices of each `where`, and tries up
to 256 rows.

**Test:** `test_an_edit_for_rows_that_never_come_is_refused` in `tests/models/pytorch/test_resuming.py`.

**Cost:** Such a resume computes more rows.
