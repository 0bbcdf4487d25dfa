# An export without the index of the starting weights was silently wrong

**Found by:** a model that tested the operator's tools (`operator/export_without_the_weights_index_is_silently_wrong`).

**How it showed:** With `weights/` lost, a `Conv1D` came back transposed, with code 0.

**Cause:** A missing index was taken for a run that began from no arrays.

**Fix:** It is damage if the sources say that the run had a copy. What needs only a checkpoint, such as `predict`, still
works.

**Test:** `tests/models/test_matching.py`.

**Cost:** None.
