# A pruned Llama's run of 0.3.0 no longer resumed

**Found by:** a model tester of researchers' workflows (`pruned_llama_of_030_no_longer_resumes`).

**How it showed:** After `del model.layers[1]`, `Job` was refused with an `IndexError` from transformers' cache. No release had this.

**Cause:** Such a module works only without the cache, which the import [no longer turns off](import_turns_use_cache_off_and_changes_the_mask.md).

**Fix:** If an export fails, it is tried without the cache, and a stored run goes on. A new run is refused with the advice to set
`use_cache = False`, since PyTorch fails on the module as it is, or computes something else.

**Test:** `test_a_run_goes_on_if_its_module_works_only_without_a_cache` in `tests/models/pytorch/test_unseen.py`.

**Cost:** A transformers model that can't be exported is tried twice.
