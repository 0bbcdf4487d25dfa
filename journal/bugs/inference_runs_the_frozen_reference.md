# Inference answered with a frozen reference

**Found by:** a model that tested the connectors (`connectors/inference_runs_the_frozen_reference`).

**How it showed:** If a preference loss took the reference's cross-entropy first, `predict`, `score` and `generate` gave the
untrained model's results.

**Cause:** The output was the operand of the first loss function, whether anything trained through it or not.

**Fix:** It is that of the first one that trains. A stored graph keeps its output, so inference refuses one that no trained
parameter reaches, and `eval` gives no perplexity for it.

**Test:** `tests/inference/test_whose_output.py`.

**Cost:** A new run of such an imported module may have other bits than 0.3.0 gave. An `nn.output` of frozen layers alone is
refused too.
