# A score counted prompts and padding

**Found by:** a model that tested the connectors (`connectors/score_and_perplexity_count_masked_tokens`).

**How it showed:** With a mean for each sequence, the perplexity was 88.3 for a true 1.03. A cross-entropy in chunks scored
only its first.

**Cause:** Only the cross-entropy's own mask and the whole loss's were looked for, and the first cross-entropy was taken for
all.

**Fix:** `runtime/likelihood.py` follows the values on to the loss, and takes each factor or `where` of the data that all
ways pass. A cross-entropy of a part of the targets, or one that is sliced afterwards, gives no likelihood. A mask that comes
only after a transpose or a sum of the values is still not seen.

Nor does one in a matrix product. Later testers showed that a fixed table counts by its zeros, and that a mask may meet a
weight first (`models/score_counts_tokens_under_a_fixed_mask`, `models/position_weights_lose_score_and_perplexity`,
`models/score_counts_a_prompt_if_the_mask_meets_a_weight`). A float field whose name lacks "mask" is one if the loss
divides by its plain sum, as a mean for each row does. Its values can't decide that, since an advantage may be 0 and 1 too.

**Test:** `tests/inference/test_whose_output.py`.

**Cost:** A loss in chunks has no `score` and no perplexity.
