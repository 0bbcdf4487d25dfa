# A backup into a link to the run copied nothing

**Found by:** the tester of the operator's tools, a model, with `backup_into_a_link_to_the_run_reports_a_backup`.

**How it showed:** `backup` gave 0, and the copy went with the run.

**Cause:** The two paths were compared as text.

**Fix:** The target and each folder above it are compared with the run as files, after following links.

**Test:** `tests/store/test_repairs.py`: `test_a_run_under_another_name_is_no_place_for_its_backup`.

**Cost:** None.
