# A pattern took a linked folder's files twice

**Found by:** a model tester.

**How it showed:** Beside `latest -> v2`, `corpus/**/*.npy` had each row twice in an epoch.

**Cause:** Repeats were removed by path.

**Fix:** New data and `prepare` refuse one file under two folders' names. Dropping one silently would change what a stored run's config matches.

**Test:** `test_a_linked_folders_files_are_not_read_twice` in `tests/data/test_replaced_files.py`.

**Cost:** None.
