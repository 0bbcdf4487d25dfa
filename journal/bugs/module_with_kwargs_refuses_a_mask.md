# A module with `**kwargs` refuses a mask that it would ignore

**Found by** a model tester of the fixes to data, with no script.

**How it showed.** `predict` refused a tokenizer's `attention_mask`, though the module masks its own padding. 0.3.0 took it.

**Cause.** [A fix](wrapped_transformer_ignores_padding_in_inference.md) assumes that such a `forward` passes the mask on.

**Fix.** For each of a tokenizer's three fields that the data lacks, a module with the user's code is exported once more, with a tensor that fails at any use.
If that gives the same graph, the field isn't recorded as unfed. To drop the assumption would have brought back wrong answers.

**Test.** `tests/inference/test_unread_masks.py`: `test_a_module_may_hide_its_own_padding`, and the next one.

**Cost.** Up to three more exports for each `Job` of such a module. One that uses the field ends there.
