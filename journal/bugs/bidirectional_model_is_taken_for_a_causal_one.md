# A model that sees the next token trained to predict it

**Found by:** the model tester of models (`models/bidirectional_model_is_taken_for_a_causal_one`).

**How it showed:** BERT's language model without `is_decoder` trained on `inputs` and `targets`, and read its targets from
its inputs.

**Cause:** `can_generate()` was taken to mean that a model is causal.

**Fix:** If the targets are the next tokens, the check against PyTorch changes one of them in the inputs, and refuses a model
whose logits before it move. The graph would show this only for attention that reaches the kernel.

**Test:** The last of `tests/models/pytorch/test_on_tokens.py`.

**Cost:** Two more forward passes for each number of rows in that check.
