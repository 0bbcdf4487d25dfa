# `eval` of files cut an earlier run's documents by the new rule

**Found by** the model tester of these fixes to data: `eval_of_files_cuts_an_old_runs_documents_otherwise`.

**How it showed.** Its loss was 2.76, where the log had 2.09.

**Cause.** The [fix for start tokens](equal_start_and_end_tokens_cut_documents_wrongly.md) kept a run's rule only for its own data.

**Fix.** `evaluate`, `score` and `predict` read any token files by the run's rule.

**Test.** `tests/frozen/test_start_tokens.py`: `test_token_files_are_scored_by_its_rule`.

**Cost.** None.
