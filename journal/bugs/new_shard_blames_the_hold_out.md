# A new shard was refused for its held-out rows

**How it showed:** An amendment added a last shard, and was told that its held-out rows could come from the first.

**Cause:** With any other list of files, no row was taken to be untrained.

**Fix:** The files that have the held-out rows are compared with the trained ones. They pass if they are new, and all trained files are still there for the search for leaks.

**Test:** `tests/data/test_new_files.py`: `test_the_last_rows_of_an_added_shard_may_be_held_out`.
