# A void's mark looks like a restore (open)

**Found by:** the promise check, in storm 10108, and then with `void_mark_looks_like_a_restore`, which calls the store's own functions.

**How it showed:** Three retired checkpoints outlasted the job. It costs only space.

**Cause:** A void or rewind also marks a folder that is retired but not yet swept. `_is_being_copied_over` takes that new file for a restore, and spares the folder for ten minutes.

**Fix:** None tried. The check could leave out the marks.

**Test:** `test_a_retired_checkpoint_goes_though_a_rewind_marks_it_before_its_sweep` in `tests/store/test_open_limits.py`, an expected failure.
