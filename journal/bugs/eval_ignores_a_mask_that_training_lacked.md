# Inference ignored a mask that training had lacked

**Found by:** a model that tested the connectors (`connectors/eval_ignores_a_mask_that_training_lacked`).

**How it showed:** `eval --mask` counted 192 targets for 48, and BERT's `predict` attended to padding.

**Cause:** The stored graph was taken if the data had every field that it reads.

**Fix:** A built-in model is traced again with the mask. Any other refuses a `mask` or an `attention_mask` that it doesn't
read, if that hides something. The ranks look, since the caller must not read a dataset before they start.

That first refused even the training data of a model that needs neither field, as a second model found
(`models/eval_refuses_the_data_that_it_trained_on`). So a `mask` is refused only if more targets count than it keeps, and an
`attention_mask` only by a built-in model or a plain one of transformers, which reads one whenever its training data has it.
Another model ignores that field, as it would have in training.

**Test:** `tests/inference/test_unread_masks.py`.

**Cost:** Rows with an unread mask are read twice.
