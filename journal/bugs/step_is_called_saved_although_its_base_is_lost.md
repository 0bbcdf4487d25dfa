# Steps were called saved on a chain that had lost a file (K5)

**Found by:** a model, testing the `store` part, with `step_is_called_saved_although_its_base_is_lost`.

**How it showed:** A shard of the base was deleted under a job. It went on confirming increments, and the next start gave code 3.

**Cause:** A commit listed only the increment's own files.

**Fix:** A commit lists the whole chain, and reads 32 MiB of it, drawn by the step. If anything is wrong, the leader holds increments back and orders a full save, so no step is lost. Ending the generation, as for a lost shard of a full save, would have thrown away the only whole state.

Rot in a larger chain is found only when its shard is drawn, and a loss just before a job's last increment leaves no ranks to save in full. Both stay open.

**Test:** `tests/store/test_lasting_chains.py`: `test_no_increment_is_committed_on_a_chain_that_lacks_a_file`. `tests/cluster/test_increments.py`: `test_a_lost_file_of_the_chain_gets_a_full_save_and_costs_no_step`.

**Cost:** For each increment, a listing and a manifest's read for each part of its chain, and 32 MiB of reads.
