# A model that caches a tensor couldn't resume its old run

**Found by:** a model that tested the fixes to tracing (`tracing/old_own_run_with_a_cache_cannot_resume`).

**How it showed:** With a `relu` before a root and a table made lazily, the unedited script was refused. No release had
this.

**Cause:** The old release's trace was repeated on the same object, whose cache held a tensor of the first trace.

**Fix:** A trace that leaves tensors in its model undoes its changes at once. Undoing them at the next trace was tried
first. A model tester found that this also undid the user's edits in between
(`models/second_job_undoes_an_edit_beside_a_cache`), and missed a cached length
(`models/cache_with_frozen_lora_is_refused`, `models/old_run_with_a_cached_length_cannot_resume`), so that an optional table
was left out of training (`models/optional_cached_table_is_dropped`).

**Test:** `test_a_model_that_caches_tensors_can_be_traced_again` in `tests/nn/test_state.py`.

**Cost:** A cache outside the model, such as `lru_cache`, can't be undone. A frozen model with one is refused for a new
LoRA run, and an old run that traces otherwise now needs `stored_job`.
