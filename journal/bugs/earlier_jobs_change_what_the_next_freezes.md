# Freezing an imported model outlives its `Job`

**Open** for a layer that is frozen through the model and thawed on the module, whose flag was never off.

**Found by:** a model that tested the fixes to models (`models/earlier_jobs_change_what_the_next_freezes`).

**How it showed:** A new head that was frozen trained in a plain job, if a job with LoRA had been made of the model first.
And after one change through the imported model, freezing the PyTorch module for a later job was ignored. Neither gave a message.

**Cause:** The model kept its changed flags from job to job, and found them by comparing with their last values. A job with LoRA
deleted the new tensors from them for good, and what stayed overrode the module's flags.

**Fix:** The model's parameters show the module's flags. One that is set on the model counts until the module's changes. Each job
works on a copy, and LoRA thaws new tensors in its own graph. Writing through to the module would be simpler, but it would change
the user's module, and lose the flags that a run of 0.3.0 was traced with.

**Test:** `tests/models/pytorch/test_freezing_across_jobs.py`, whose last test is expected to fail.

**Cost:** None.
