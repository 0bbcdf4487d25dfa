# A frozen module under LoRA took another branch on `requires_grad`

**Found by:** a model that tested models (`models/frozen_module_under_lora_gets_other_gradients`).

**How it showed:** A guarded hook was dropped, a branch on an activation's `requires_grad` went the other way, and a
`no_grad` was lost on a tensor that was filled through a view.

**Cause:** The capture knew which results of frozen layers may get a gradient, but didn't tell the module, or follow a
write to a view's base.

**Fix:** It does both. It can't know yet which layers get an adapter, so it answers so for the result of any frozen
layer.

**Test:** `test_an_adapted_layers_result_has_a_gradient_though_it_was_frozen` in `tests/models/test_lora_tracing.py`.

**Cost:** none.
