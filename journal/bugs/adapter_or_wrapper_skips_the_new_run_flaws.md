# An adapter or a wrapper skipped a new run's refusals

**Found by:** a model that tested the fixes to imports (`adapter_or_wrapper_skips_the_new_run_flaws`). No release had it.

**How it showed:** A new run trained on quantized tensors as raw numbers, or without its router's bias.

**Cause:** The refusals had become attributes of what `pretrained` returns, which neither hands on.

**Fix:** An adapter takes its base's, and each part of a module carries its own. The first fix marked only the whole module, and missed a wrapper of its body.

**Test:** `test_a_folders_flaw_passes_through_a_wrapper_or_an_adapter` in `tests/models/pytorch/test_accounted_tensors.py`.
