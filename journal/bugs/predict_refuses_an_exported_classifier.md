# A classifier's folder was refused with the wrong advice

**Found by** the model tester of models: `predict_refuses_an_exported_classifier`.

**How it showed.** `predict` asked for `input_ids`, which it had, or missed `lm_head.weight`.

**Cause.** A folder is always opened as a language model.

**Fix.** The refusal says so, and names the run or transformers as the way.

**Test.** `tests/inference/test_classifier_folder.py`.

**Cost.** None.
