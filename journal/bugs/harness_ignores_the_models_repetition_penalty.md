# The harness ignored a model's repetition penalty

**Found by:** a model that tested as a researcher (`researcher/harness_ignores_the_models_repetition_penalty`).

**How it showed:** 3 of 8 greedy answers differed from those of `hf`.

**Cause:** Only the end tokens of `generation_config.json` were read.

**Fix:** That file gives the defaults. The penalty is applied, and other options that change a greedy answer are refused.

**Test:** `test_the_models_repetition_penalty_counts` in `tests/test_harness.py`.
