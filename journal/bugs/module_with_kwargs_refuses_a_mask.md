# A module with `**kwargs` refuses a mask that it would ignore

**Found by** a model tester of the fixes to data, with no script.

**How it showed.** `predict` refused a tokenizer's `attention_mask`, though the module masks its own padding. 0.3.0 took it.

**Cause.** [A fix](wrapped_transformer_ignores_padding_in_inference.md) assumes that such a `forward` passes the mask on.

**Fix.** **Open.** No code was tried. To drop that assumption would bring back wrong answers for modules that do pass it on, which is worse than the refusal.

**Test.** `tests/inference/test_unread_masks.py`: one case of `test_a_module_may_hide_its_own_padding`, an expected failure.

**Cost.** None.
