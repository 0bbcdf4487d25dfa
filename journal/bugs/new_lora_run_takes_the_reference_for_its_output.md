# A reference that only LoRA freezes is taken for the output

**Open.**

**Found by:** a model that tested the fixes to inference (`models/new_lora_run_takes_the_reference_for_its_output`).

**How it showed:** With its loss first and adapters on the policy alone, the run trains, and `predict`, `score` and
`generate` refuse it.

**Cause:** The output is chosen before LoRA freezes the model.

**Fix:** None was tried.

**Test:** the one with LoRA in `tests/inference/test_other_losses.py`, which is expected to fail.

**Cost:** none.
