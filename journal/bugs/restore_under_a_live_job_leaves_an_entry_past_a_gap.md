# A restore under a live job leaves an entry past a gap

**A limit since 0.7.0.** [`samebits restore`](../restoring.md) takes the lease, and nothing guesses at another tool's copy. The rest of this page is from before that.

**Found by:** a model tester of the last fixes to the store (`restore_under_a_live_job_leaves_an_entry_past_a_gap`). Release 0.3.0 has it too.

**How it showed:** A backup was renamed into a live run's place. In about one try of eight, the job gave code 3, not 75, and so did every later `train`.

**Cause:** The swap can fall between a writer's look at the previous entry and its write. Why its entries then aren't [set aside](restore_file_by_file_goes_unseen.md) was not established.

**It stayed open,** but `samebits recover` now skips the gap and goes on from the backup's checkpoint. Entries are no longer set aside. To prevent the gap has not been tried. A directory could look for the previous entry between writing the hidden file and linking it, since a swap after that makes the link fail.

**Test:** `tests/store/test_passing_faults.py`: `test_nor_past_the_end_of_a_backup_that_is_swapped_in`, which is expected to fail.
