# A collection just before a fork killed the rank

**Found by:** a model tester of the audits, with `collection_at_a_fork_kills_the_rank`. No release had it.

**How it showed:** After an `inspect` in the same process, a `replay` of a sound run now and then ended with "Rank 0 exited with code 1".

**Cause:** The parent listed its open files, and the collector closed one before the fork. The child then tried to replace a descriptor that was gone, or was now its own pipe.

**Fix:** The child checks that each is still the same file.

**Test:** `tests/system/test_processes.py`: `test_files_may_be_closed_just_before_a_fork`.

**Cost:** None.
