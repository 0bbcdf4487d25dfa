# A run was finished before its last recheck

**Found by:** a model tester of verdicts, with the script `run_is_called_finished_before_its_last_recheck`.

**How it showed:** `status --check` gave 0, and `log --follow` ended on wrong digests.

**Cause:** Finished meant only that the last step was saved.

**Fix:** It also takes no unproven step, or a job's entry that says that it finished.

**Test:** `test_a_run_is_not_finished_before_its_last_recheck` in `tests/audit/test_lasting_verdicts.py`.
