# An export missed a very small edit

**Found by:** a model that read the documents (K20).

**How it showed:** An edit that moved the logits by under 0.1% of the largest went out as the stock class. So did a rotary frequency that matters only on longer rows.

**Cause:** The comparison of rows must allow for rounding. SmolLM2-135M differs from transformers by up to 4e-5 through rounding alone, so a lower tolerance only moves the limit.

**First fix:** The export imported the stock class too, and compared the numbers in the two graphs. It refused only if both had the same kinds of operations, so a very soft cap on the logits still passed.

**Fix:** [The graphs must be equal](../export-comparison.md#equal-graphs-after-all) up to the logits.

**Test:** `tests/interop/export/test_same_graph.py`.

**Cost:** One more capture for each export: 0.4 to 2.2 s for those models of one or two layers, on busy cores.
