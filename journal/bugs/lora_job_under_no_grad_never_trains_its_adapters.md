# Under the caller's `no_grad`, LoRA's adapters never trained

**Found by:** a model that tested as a researcher (`researcher/lora_job_under_no_grad_never_trains_its_adapters`).

**How it showed:** A script gave other digests than the command, and only the norms changed.

**Cause:** Adapters were recorded in the caller's mode, so each got a `detach`.

**Fix:** Every tape turns gradients on while it records. An import also leaves the caller's `inference_mode` and
autocast.

**Test:** `tests/models/test_lora_tracing.py`.

**Cost:** A run that was made so resumes only from the run alone.
