# Inference dropped a field that a module takes, if training had lacked it

**Found by** a model tester of PyTorch idioms: `wrapped_transformer_ignores_padding_in_inference`.

**How it showed.** A classifier around BERT that trained on full rows attended to the padding in `predict` and `evaluate`. BART ignored `decoder_input_ids`.

**Cause.** Only three names were checked, and only for a plain model of transformers. A run didn't say what its module takes.

**Fix.** An import records `unfed_arguments`, and inference refuses such a field unless it is known to change nothing. A run of 0.3.0 has no such record, so if it attends without a mask, its `attention_mask` is checked. At first one with a mask was refused too (`import_of_030_that_masks_its_own_padding_cannot_predict`).
No check of its other arguments is possible, as the run holds none of its code.

**Test.** The last two of `tests/inference/test_unread_masks.py`, and `tests/frozen/test_unfed_arguments.py`.

**Cost.** A key in an import's sources. An old run whose module ignored its data's `attention_mask` needs that field left out.
