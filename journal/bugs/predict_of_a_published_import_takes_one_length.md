# A published model that transformers loads still refused some rows

**Found by** the model tester of these fixes to data: `predict_of_a_published_import_takes_one_length`.

**How it showed.** `predict` took one length, and `evaluate` and `score` needed a `mask`.

**Cause.** It was [captured again](published_import_refuses_seq_and_precision.md) only for a length, and never by `predict`.

**Fix.** It is captured for the fields that it is given.

**Test.** `tests/inference/test_published_import.py`.

**Cost.** None.
