# A fork onto old and new tokens logged by one rule of documents, and evaluated by the other

**Found by** a second model tester of the fixes to data: `fork_onto_a_mixture_logs_by_one_rule_and_evals_by_the_other`.

**How it showed.** Its held-out loss was 2.75 in the log, and 2.61 from `evaluate`.

**Cause.** Training took [the new rule](equal_start_and_end_tokens_cut_documents_wrongly.md) if any source had it, and `evaluate` the old one if any had that.

**Fix.** Both take the old one if any source has it.

**Test.** `tests/frozen/test_start_tokens.py`: `test_a_fork_that_trains_by_the_new_rule_scores_by_it`.

**Cost.** None.
