# An import refused its own held-out rows for their `attention_mask`

**Found by** a model that tested as a researcher: `causal_import_refuses_its_own_held_out_rows`. No release has it.

**How it showed.** `evaluate` and `predict` refused rows that were padded at their end, for RWKV, and for a classifier that 0.3.0 had trained.

**Cause.** A graph with no attention counted as causal only if it read `inputs`. And 0.3.0 didn't record whether its training data had the field.

**Fix.** A class of transformers that is named `ForCausalLM` counts as causal. A run's own datasets have the fields that it trained with, so they are taken.

**Test.** `tests/inference/test_unread_masks.py`: `test_an_earlier_runs_held_out_rows_show_that_it_trained_with_their_fields`, and the next.

**Cost.** For other rows, such a classifier of 0.3.0 can't be told from one that takes the mask and trained without it. It is refused, with the advice to leave the field out.
