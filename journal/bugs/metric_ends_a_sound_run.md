# An accepted metric ended a sound run

**Found by:** a model that tested models (`models/metric_ends_a_sound_run`).

**How it showed:** A weighted mean ended the job at the first weight other than 0 or 1, and a sum of two means at the
first label of -100.

**Cause:** A metric was one sum over one count, and a check in the graph enforced that.

**Fix:** A metric can be divided by another total, and can be a sum of several means. The log puts them together.

**Test:** `test_metrics_with_weights_and_terms_are_pytorchs` in `tests/models/pytorch/test_unseen.py`,
`tests/frozen/test_mended_graphs.py`.

**Cost:** Three new keys in the spec's metrics.
