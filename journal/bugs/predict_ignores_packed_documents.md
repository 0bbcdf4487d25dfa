# `predict` ignored packed documents

**Found by:** a model that tested as a researcher (`researcher/predict_ignores_packed_documents`).

**How it showed:** Its logits weren't those that enter the loss.

**Cause:** It traced the model again for plain rows, whatever the data had.

**Fix:** It asks `Trained.graph_for`, with the data's documents.

**Test:** `tests/inference/test_as_trained.py`.

**Cost:** None.
