# A model without a tensor that nothing reads was refused

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/trocr_without_its_pooler_is_refused`).

**How it showed:** A TrOCR that was saved without its pooler couldn't train. No release had this.

**Cause:** The new check of missing tensors didn't ask the graph.

**Fix:** A missing tensor is refused only if the graph reads it.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** None.
