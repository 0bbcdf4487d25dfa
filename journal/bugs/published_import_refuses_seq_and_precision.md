# A published model that transformers loads refused `--seq` and `--precision`

**Found by** the model tester of models: `published_import_refuses_seq_and_precision`.

**How it showed.** It was said to run "only as it was trained", also for any text under 1,025 tokens.

**Cause.** It was captured once, and then treated as a run whose code is gone.

**Fix.** It is captured again for other rows or another precision.

**Test.** `tests/inference/test_published_import.py`.

**Cost.** A loaded model of this kind keeps its PyTorch module.
