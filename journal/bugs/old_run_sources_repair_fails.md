# The advised repair of `sources/` failed for older runs

**Found by:** a model, testing the `store` part, with `store/old_run_sources_repair_fails`.

**How it showed:** A new run of the same config wrote a file with another hash. For an amended run's later specs the
advice failed too (`operator/lost_spec_of_a_second_amendment_cannot_be_repaired`).

**Cause:** Each release records more keys, and an amendment's files depend on the amendments before it.

**Fix:** A reader that lacks the file tries the folder's other files without some of their keys, and takes only bytes
with the right hash. The advice says to repeat the amendments, and to copy the whole folder.

**Test:** `tests/store/test_restores.py`: `test_a_new_run_gives_back_the_sources_that_an_earlier_release_wrote`, and
`test_a_new_run_gives_back_the_files_of_an_amended_one`.

**Cost:** None.
