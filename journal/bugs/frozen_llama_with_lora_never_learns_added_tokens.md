# A frozen built-in model with LoRA never trains its added tokens

**Found by:** a model that tested the fixes to models (`models/frozen_llama_with_lora_never_learns_added_tokens`).

**How it showed:** After `pretrained(llama, vocab=more)` and `requires_grad_(False)`, a job with LoRA left the new rows
as they began, with no message. An imported model trains them, and so does a built-in one that isn't frozen first.

**Cause:** Only `Imported.prepare` thaws the tensors that the base lacks.

**Fix:** **Open.** Nothing was tried, for lack of time.

**Test:** The second of `tests/models/pytorch/test_freezing_across_jobs.py`, which is expected to fail.

**Cost:** None.
