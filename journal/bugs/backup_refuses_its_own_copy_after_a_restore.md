# `backup` refused its own copy after a restore

**Found by:** a model, testing the `store` part, with `backup_refuses_its_own_copy_after_a_restore`.

**How it showed:** It called the copy another run's.

**Cause:** The restored run saved folders with the names of a cut-off backup's leftovers.

**Fix:** Leftovers that the run doesn't have are deleted first.

**Test:** `tests/store/test_backup_damage.py`: `test_it_replaces_its_leftovers_after_a_restore`.

**Cost:** None.
