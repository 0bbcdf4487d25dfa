# A published classifier with another `num_labels` was refused with advice that didn't work

**Found by:** the model tester of models, as a lead with no script.

**How it showed:** The message was transformers' own. It named `ignore_mismatched_sizes`, which `pretrained` refuses as a key.

**Cause:** transformers raised the error, and its report with the tensor's name went only to its log.

**Fix:** The refusal names the tensor and both shapes, and gives the way through `from_torch`.

**Test:** The last of `tests/models/pytorch/test_published.py`.

**Cost:** None.
