# An import that trained with an `attention_mask` scores no list or file

**Open.**

**Found by:** a model that tested the fixes to inference (`models/language_models_lose_score_or_generate`).

**How it showed:** A new run on `inputs`, `targets` and that field refuses them. With `position_ids` it also refuses to generate.

**Cause:** Its graph now reads those fields, which 0.3.0 dropped, and inference does not supply them.

**Fix:** None was tried.

**Test:** one of the last three of `tests/inference/test_other_losses.py`, which are expected to fail.

**Cost:** none.
