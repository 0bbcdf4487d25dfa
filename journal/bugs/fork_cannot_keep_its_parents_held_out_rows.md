# A fork onto other files couldn't keep its parent's held-out rows

**Found by** the model tester of connectors: `connectors/fork_cannot_keep_its_parents_held_out_rows`.

**How it showed.** It was told that the run had trained on their file. 0.3.0 took it.

**Cause.** Held-out files were compared whole, unless they were the fork's own training files.

**Fix.** The last rows of token files pass if the earlier run had held them out too.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_fork_onto_other_files_may_keep_its_parents_held_out_rows`.

**Cost.** None.
