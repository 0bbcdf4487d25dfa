# A script's fork held out a file that had been trained on

**Found by** the tester of the operator's tools, a model: `operator/script_fork_holds_out_a_training_file`.

**How it showed.** The fork was accepted, though the same one from a config was refused.

**Cause.** Held-out files were looked for only in a config's tables.

**Fix.** They are taken from the job's datasets too.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_fork_knows_trained_tokens_in_any_type`.

**Cost.** None.
