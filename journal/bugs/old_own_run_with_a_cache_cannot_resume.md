# A model that caches a tensor couldn't resume its old run

**Found by:** a model that tested the fixes to tracing (`tracing/old_own_run_with_a_cache_cannot_resume`).

**How it showed:** With a `relu` before a root and a table made lazily, the unedited script was refused. No release had
this.

**Cause:** The old release's trace was repeated on the same object, whose cache held a tensor of the first trace.

**Fix:** A trace first takes back each attribute that an earlier one put tensors in.

**Test:** `test_a_model_that_caches_tensors_can_be_traced_again` in `tests/nn/test_state.py`.

**Cost:** none.
