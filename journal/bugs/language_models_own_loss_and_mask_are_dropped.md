# A language model on tokens lost its own loss and its mask

**Found by:** a model that tested the connectors (`connectors/language_models_own_loss_and_mask_are_dropped`).

**How it showed:** On `inputs` and `targets`, a subclass's z-loss, a `loss_function`, an `attention_mask` field and
`arguments` were ignored.

**Cause:** The module got only `input_ids`, and the check against PyTorch ran the same wrapper.

**Fix:** It gets every other field that it takes. If it has a `forward` or a `loss_function` of the user's own, the check
also gives it labels, and refuses a loss that isn't the plain cross-entropy.

**Test:** `tests/models/pytorch/test_on_tokens.py`.

**Cost:** The check of such a module takes two more forward passes for each number of rows.
