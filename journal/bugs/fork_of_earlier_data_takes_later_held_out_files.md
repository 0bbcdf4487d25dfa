# A fork of earlier data took later held-out files

**Found by:** a model tester of the fixes to the job in force.

**How it showed:** A fork with no config of a step before an amendment of the data was refused, with the advice to reshuffle. Another read a token file as text.

**Cause:** The last hosts' own held-out files were put into that step's `[data]` table, where they replaced a count of held-out rows, or took another kind.

**Fix:** If the training data has been amended since, the fork has the held-out data of the hosts that computed its first step.

**Test:** `tests/job/test_in_force.py`: `test_a_fork_from_before_other_data_holds_out_what_its_step_did`.

**Cost:** None.
