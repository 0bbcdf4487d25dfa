# A model of your own could ignore the data's `mask` or `documents`

**Found by** a tester of the fixes to models, a model, as two leads with no script.

**How it showed.** It trained on prompts and padding, or attended across documents, with no message. A masked held-out set that a restart added was scored whole, for any model that reads no mask.

**Cause.** Only an import was checked, and only at a run's first start.

**Fix.** `job/masks.py` checks every new run, a fork that has the model's code, and a restart's new held-out sets. A loss that leaves out the same targets by `ignore_index` passes, and so do
unread `documents` in your own model if it has no attention. The report's built-in Llama without an `attention_mask` is right: it is causal, and [padding that it would see is refused](built_in_llama_ignores_an_attention_mask.md).

**Test.** `tests/data/test_unread_masks.py`.

**Cost.** A script that ignored such a field on purpose must leave it out for a new run.
