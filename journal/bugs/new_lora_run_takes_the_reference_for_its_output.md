# A reference that only LoRA freezes was taken for the output

**Found by:** a model that tested the fixes to inference (`models/new_lora_run_takes_the_reference_for_its_output`).

**How it showed:** With its loss first and adapters on the policy alone, the run trains, and `predict`, `score` and
`generate` refuse it.

**Cause:** The output is chosen before LoRA freezes the model.

**Fix:** If the adapters leave the output frozen, the model is traced again, and the first loss function that reads what LoRA trains gives the output.

**Test:** the one with LoRA in `tests/inference/test_whose_output.py`.

**Cost:** One more trace of such a model.
