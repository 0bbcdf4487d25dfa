# A bidirectional model was scored

**Found by:** a model that tested models (`models/published_model_that_sees_its_targets_is_scored`).

**How it showed:** Its number even counted the padding.

**Cause:** A folder was captured without training's check that it is causal.

**Fix:** Opening a folder makes that check.

**Test:** `test_a_folder_whose_model_sees_its_targets_is_not_scored` in `tests/inference/test_lengths.py`.

**Cost:** Two passes of 8 tokens in PyTorch.
