# Freezing an imported model outlives its `Job`

**Found by:** a model that tested the fixes to models (`models/earlier_jobs_change_what_the_next_freezes`).

**How it showed:** A new head that was frozen trained in a plain job, if a job with LoRA had been made of the model first.
And after one change through the imported model, freezing the PyTorch module for a later job was ignored. Neither gave a message.

**Cause:** `Imported._wanted` is kept from job to job. A job with LoRA deletes the new tensors from it for good, and what
stays in it overrides the module's flags.

**Fix:** **Open.** Nothing was tried for these two, for lack of time. The script's third case, a float64 model with a hook,
no longer crashes.

**Test:** The last two of `tests/models/pytorch/test_freezing_across_jobs.py`, which are expected to fail.

**Cost:** None.
