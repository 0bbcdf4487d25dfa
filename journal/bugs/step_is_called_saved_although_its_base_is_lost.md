# Steps were called saved on a chain that had lost a file (K5)

**Found by:** a model, testing the `store` part, with `step_is_called_saved_although_its_base_is_lost`.

**How it showed:** A shard of the base was deleted under a job. It went on confirming increments, and the next start gave code 3.

**Cause:** A commit listed only the increment's own files.

**Fix:** A commit lists the whole chain. If anything is wrong, the leader holds increments back and orders a full save, so no step is lost. Ending the generation, as for a lost shard of a full save, would have thrown away the only whole state.
Ranks that have stopped wait for their last increment's commit, so they can still make that save.

The first fix read 32 MiB of the chain at each commit. That missed damage in a larger chain, and took 36 s on a link of 1 MB/s. Now the listing gives each file's size and the time of its last change, which no writer can set, and a commit reads every file that has changed since the commit before.
If that is over 64 MiB, it orders a full save instead. It reads the other files in turn, for 0.1 s a commit.

**Why the rest stays:** A disk that returns other bytes, with no write and no error, shows only to a reader. Reading a chain of 40 GB at each step of 12 s would take more than training does, and a file can still rot just after it was read, as any full checkpoint can. A load then goes back to the checkpoint before, and never takes wrong bytes.

**Test:** `tests/store/test_lasting_chains.py`: `test_no_increment_is_committed_on_a_chain_that_lacks_a_file` and the four after it. `tests/cluster/test_increments.py`: `test_a_lost_file_of_the_chain_gets_a_full_save_and_costs_no_step` and the next.

**Cost:** For each increment, a listing and a manifest's read for each part of its chain, in a directory a `stat` for each file, and up to 0.1 s of reads. A large run that was copied or restored begins with a full save.
