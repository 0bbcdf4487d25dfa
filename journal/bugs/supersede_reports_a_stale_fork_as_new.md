# `fork --supersede` took a stale fork for its own

**Found by:** a model tester of verdicts, with the script `supersede_reports_a_stale_fork_as_new`.

**How it showed:** It ended the parent, although the fork held a step that the parent had replaced.

**Cause:** It compared the step's number, and not its digest.

**Fix:** The digest must be the parent's present one, and proven.

**Test:** `test_a_fork_of_a_replaced_step_supersedes_nothing` in `tests/audit/test_lasting_verdicts.py`.
