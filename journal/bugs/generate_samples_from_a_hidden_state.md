# `generate` sampled from a hidden state

**Found by:** a model that tested the connectors (`connectors/generate_samples_from_a_hidden_state`).

**How it showed:** A distillation with an `mse_loss` of hidden states before its cross-entropy generated the numbers of
hidden units.

**Cause:** The operand of the first loss function is the output, and any output with three axes passed for logits.

**Fix:** If the loss has cross-entropies for each token, generation is refused unless one takes the output's own last
product. `predict` still gives the first operand, as the guide says, and a stored graph has no other output to take.

**Test:** `tests/models/pytorch/test_own_tensors.py`.

**Cost:** Such a run generates only from its export or `state_dict`.
