# `predict` of a ViT needed its labels

**Found by:** a model tester of researchers' workflows (`predict_of_a_vit_needs_its_labels`).

**How it showed:** Images without labels were refused. 0.3.0 had it too.

**Cause:** The class token takes its number of rows from the data's first field by name, so the output seemed to read `labels`.

**Fix:** `predict` needs only the fields whose values count, and fills the others with zeros. The graph is the same, so stored runs are mended too.

**Test:** `test_a_model_with_a_class_token_predicts_without_labels` in `tests/models/pytorch/test_published.py`.

**Cost:** None.
