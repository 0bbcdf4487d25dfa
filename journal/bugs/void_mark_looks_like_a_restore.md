# A void's mark looked like a restore

**Found by:** the promise check, in storm 10108, and then with `void_mark_looks_like_a_restore`, which calls the store's own functions.

**How it showed:** Retired checkpoints outlasted the job: 3 in that storm, and 19 when we ran it again.

**Cause:** A void or rewind also marks a folder that is retired but not yet swept. The sweep took that new file for a restore, and spared the folder for ten minutes.

**Fix:** The sweep leaves the mark out, both when it judges a folder and when it deletes it. A folder with only a mark is deleted too. Retired folders still get marks, since a restored log may keep them.

**Test:** `test_a_voids_mark_is_no_restore` in `tests/store/test_sweep.py`.

**Cost:** None.
