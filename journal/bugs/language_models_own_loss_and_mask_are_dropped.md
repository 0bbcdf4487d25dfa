# A language model on tokens lost its own loss and its mask

**Found by:** a model that tested the connectors (`connectors/language_models_own_loss_and_mask_are_dropped`).

**How it showed:** On `inputs` and `targets`, a subclass's z-loss, a `loss_function`, an `attention_mask` field and
`arguments` were ignored.

**Cause:** The module got only `input_ids`, and the check against PyTorch ran the same wrapper.

**Fix:** It gets the `arguments` and the other fields that it takes, but for [two that plain rows don't
need](language_models_lose_score_or_generate.md). If it has a `forward` or a `loss_function` of the user's own, the check
also gives it labels, and refuses a loss that isn't the plain cross-entropy.

A second model found losses that still passed (`models/language_models_own_loss_is_still_dropped`). The check now gives the
other fields and `targets` too, and looks at hooks. Refusing every loss of the user's would refuse subclasses that only pass their labels on.

One value didn't show a term that starts at 0, such as an anchor to the first weights or a hinge. The check now follows autograd's
graph, and refuses a gradient that reaches a weight past the cross-entropy, unless it is multiplied by a constant 0. A cross-entropy
that is written out is compared again at disturbed weights. The check also finds a counter that would turn a term on, and a
`loss_function` that a subclass defines.

**Test:** `tests/models/pytorch/test_on_tokens.py`.

**Cost:** The check of such a module takes five to seven more forward passes for each number of rows.
