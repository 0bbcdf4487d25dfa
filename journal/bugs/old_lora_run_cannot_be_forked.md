# A LoRA run of 0.2.0 with added tokens couldn't be forked

**Found by:** a model that tested the store (`store/old_lora_run_cannot_be_forked`).

**How it showed:** Its own config resumed it, but `fork` said "embed.weight is frozen in one model only".

**Cause:** Only a resume tried the graph that the earlier release made of the job.

**Fix:** A fork tries those graphs too, and takes one that stores and trains the parameters as the parent does.

**Test:** `test_its_script_forks_it_and_then_trains_the_fork` in `tests/frozen/test_mended_models.py`, for a run whose adapters
a later fix changed.

**Cost:** none.
