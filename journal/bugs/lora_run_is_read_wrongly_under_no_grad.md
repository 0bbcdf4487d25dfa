# Under `no_grad`, a LoRA run was exported as a user's own model

**Found by:** a model that tested as a researcher (`researcher/lora_run_is_read_wrongly_under_no_grad`).

**How it showed:** The export had samebits' names and no `config.json`.

**Cause:** To recognize a Llama its adapters are recorded again, and [they were
detached](lora_job_under_no_grad_never_trains_its_adapters.md).

**Fix:** The same as there.

**Test:** `tests/models/test_lora_tracing.py`.

**Cost:** none.
