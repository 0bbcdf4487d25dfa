# `predict` returned another tensor than the loss gets

**Found by:** a model that tested models (`models/predict_returns_another_tensor_than_the_loss_gets`).

**How it showed:** It gave logits where `nll_loss` got log-probabilities, and the targets for `mse_loss(target,
prediction)` under LoRA.

**Cause:** The `log_softmax` was folded into the cross-entropy before the output was marked. And the side that learns
was chosen before the adapters were added.

**Fix:** The cross-entropy takes the log-probabilities, whose second `log_softmax` changes nothing. A model is
[thawed](lora_trains_through_no_grad_of_a_frozen_model.md) for LoRA. A stored run keeps the output in its graph.

**Test:** `tests/inference/test_trained_function.py`.

**Cost:** That idiom computes a `log_softmax` twice, and gathers its logits. It wasn't timed.
