# A restart's held-out files weren't checked for masks or packing

**Found by** the model tester of connectors: `connectors/restart_scores_held_out_files_under_the_old_mask`.

**How it showed.** They were scored under the old files' mask, or with attention across their documents.

**Cause.** A stored run is spared the checks of new data, and only some were repeated for new sets.

**Fix.** New sets get these two as well.

**Test.** `tests/audit/test_held_out_apart.py`: `test_the_held_out_files_of_a_restart_are_checked_as_a_new_runs`.

**Cost.** None.
