# A script's fork trained by one rule of documents, and scored by the other

**Found by** the model tester of these fixes to data: `a_scripts_fork_trains_by_one_rule_and_scores_by_the_other`.

**How it showed.** On new token files with start tokens, its held-out loss was 2.09 for 1.82.

**Cause.** Training data kept [an earlier run's rule](equal_start_and_end_tokens_cut_documents_wrongly.md) by its fingerprint, and held-out data always.

**Fix.** Held-out data follows the training data. A config that sets `tokenizer_starts` is read as it says.

**Test.** `tests/frozen/test_start_tokens.py`: `test_a_fork_that_trains_by_the_new_rule_scores_by_it`.

**Cost.** None.
