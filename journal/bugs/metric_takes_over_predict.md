# A metric decided what `predict` returns

**Found by:** a model that tested models (`models/metric_takes_over_predict`).

**How it showed:** With a logged error of a first guess, `predict` gave that guess.

**Cause:** The first built-in loss marked the output, whoever read it.

**Fix:** It is the first one that the model's loss depends on. A stored run keeps the output in its graph.

**Test:** `tests/inference/test_trained_function.py`.

**Cost:** none.
