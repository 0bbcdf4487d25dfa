# A policy couldn't start from a run from scratch

**Found by:** a model that tested as a researcher (`researcher/policy_cannot_start_from_a_run_trained_from_scratch`).

**How it showed:** None of its parameters was found in the weights.

**Cause:** A nested Llama was found only under transformers' names.

**Fix:** A model's one network is found under any one prefix.

**Test:** `test_a_llama_is_found_in_any_wrapper_or_none` in `tests/job/test_lineage.py`.
