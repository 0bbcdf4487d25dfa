# A frozen built-in model with LoRA never trains its added tokens

**Found by:** a model that tested the fixes to models (`models/frozen_llama_with_lora_never_learns_added_tokens`).

**How it showed:** After `pretrained(llama, vocab=more)` and `requires_grad_(False)`, a job with LoRA left the new rows
as they began, with no message. An imported model trains them, and so does a built-in one that isn't frozen first.

**Cause:** Only an import thawed the tensors that the base lacks.

**Fix:** One rule for every model, in `job/adapting.py`: what was added to a frozen base as it was loaded trains if that network
gets adapters. So a teacher's added tokens stay frozen, and so do new tensors that were the only ones to be frozen.

**Test:** `tests/models/pytorch/test_freezing_across_jobs.py`.

**Cost:** None. A stored run keeps its frozen tokens.
