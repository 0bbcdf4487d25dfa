# A score counted masked targets after `where(mask, losses, zeros_like(losses))`

**Found by** the model tester of models: `score_counts_masked_targets_after_where_zeros_like`.

**How it showed.** `score` and the perplexity counted every target. So they did with a mask inside a quotient or a `where` of weights, and with one that two terms each applied.

**Cause.** Only a bare constant and plain products were followed, and a mask that was computed twice was two masks.

**Fix.** `runtime/likelihood.py` follows those forms, and knows equal computations for one. A refusal of every loss that counts more than its mask was rejected, since a mask may only raise some targets' weight.

**Test.** `tests/inference/test_whose_output.py`: `test_a_mask_that_is_applied_before_a_rows_sum_counts`.

**Cost.** None.
