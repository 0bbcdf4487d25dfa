# Fixes to `score` and `generate` took in losses that had been right

**Found by:** a model that tested those fixes (`models/score_of_multi_token_and_reward_models_regressed`, and the tagging
case of `models/language_models_lose_score_or_generate`). No release had this.

**How it showed:** A row with an advantage of 0 scored 0. A second prediction of the same tokens had no score, and a tagging
head stopped generation.

**Cause:** Any factor of the data passed for a mask, any second cross-entropy for a chunk, and any for that of the logits.

**Fix:** A float factor is a mask only if its field is called one. Chunks together take no more than their field. If the
output is as wide as an embedding has rows, only a cross-entropy of such a width says what the logits are. Without that first
condition a hidden state passed again (`models/generate_samples_a_hidden_state_again`).

**Test:** the first three of `tests/inference/test_other_losses.py`.

**Cost:** none.
