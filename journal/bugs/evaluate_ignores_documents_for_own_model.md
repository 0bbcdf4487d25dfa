# `evaluate` ignored documents for an own model

**Found by:** a model that tested as a researcher (`researcher/evaluate_ignores_documents_for_own_model`).

**How it showed:** Packed rows were scored with attention across documents.

**Cause:** The stored graph was used if it could read the rest of the data. The refusal covered only files.

**Fix:** `Trained.graph_for` refuses documents that the graph would drop, for `evaluate`, `score` and `predict` alike.

**Test:** `tests/inference/test_as_trained.py`.

**Cost:** None.
