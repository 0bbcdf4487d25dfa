# A rewind of a copy marked the original's linked checkpoints

**Found by:** a model, testing the fixes to stores, with `store/rewind_of_a_copy_of_an_old_linked_run_voids_the_original`. The marks had brought it in.

**How it showed:** A copy of a 0.3.0 run shared its linked `checkpoints/`. A rewind of the copy marked them as voided and claimed the folder, so the original's `train` gave code 2.

**Cause:** Marking claimed a folder that had no owner, and ignored which checkpoints may be another run's.

**Fix:** It leaves both alone.

**Test:** `tests/store/test_sweep.py`: `test_a_rewind_leaves_a_linked_folder_alone_that_no_run_has_claimed`.

**Cost:** Linked checkpoints of earlier releases get no mark, as in those releases.
