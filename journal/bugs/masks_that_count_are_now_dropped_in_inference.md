# Two masks that count were dropped in inference

**Found by:** a model tester of the fixes to models (`masks_that_count_are_now_dropped_in_inference`).

**How it showed:** `predict` took a mask that the module would have used after a test for `LongTensor`, or in a class of its own named `...ForCausalLM` that mixes positions without attention.

**Cause:** [The trial](module_with_kwargs_refuses_a_mask.md) offered floats, and the name was taken to mean causal.

**Fix:** The trial offers integers, and the name counts only without code of the user's.

**Test:** `test_of_its_kwargs_only_those_that_count_are_refused` in `tests/inference/test_unread_masks.py`.

**Cost:** It left a bug: a causal model with the user's code, whose attention doesn't reach the kernel, refuses padding that it trained without
(`subclass_with_eager_attention_refuses_padding`). Its graph doesn't show that it is causal, and trusting its name gave wrong answers.
That was fixed later, and `test_a_subclass_whose_attention_is_written_out_takes_padding_at_the_end` passes.
