# A trained backup that was copied over its run spliced the log

**Found by:** a model that tested the stores, as a lead with no script.

**How it showed:** `train` went on with the history that was to be replaced, and exited with 0, though `log` called the run
damaged. Its sweep deleted the backup's checkpoints. With the longer of the two copied over the shorter, it deleted the other's
checkpoints that had the names of retired ones.

**Cause:** Two copies use the same names for entries and folders. A start read only the log's tail, and the sweep took any `saved`
entry with a folder's name for proof that this log had retired it.

**Fix:** A start checks the chain of the last 1,000 entries, and of all if `checkpoints/` holds one that the log doesn't keep. It
ends with code 3 at a splice. The sweep wants the folder's own manifest in that entry, and an unbroken chain from there to the
head. A search by halving can't find a splice, since both ends look right. An older splice that brought no other checkpoint is
left to `verify`.

At first an old entry that MinIO couldn't read stranded the run (`store/one_rotten_old_log_entry_strands_a_run_on_minio`). Now that only ends the
search. And after the advised skip, an amended backup's steps still counted (`store/advised_skip_of_a_splice_makes_replay_accuse_the_run`). They are
now dropped from that amendment on.

**Test:** `tests/store/test_mixed_copies.py`.

**Cost:** Each `train`, `join` and `amend` reads up to 1,000 entries, which took 0.08 to 0.6 s in three tries on a busy machine's
disk, and wasn't timed in a bucket. While the run has a checkpoint that its log doesn't name, it reads the whole log. A retired
checkpoint that was left over stays if a later entry is lost.
