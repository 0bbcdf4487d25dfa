# A loaded model read its run again

**Found by:** a model that tested models (`models/loaded_model_reads_its_run_again_to_evaluate`).

**How it showed:** `evaluate()` failed after the run had moved.

**Cause:** The record of held-out data was read at each call.

**Fix:** `load` reads it, and keeps no handle on the store.

**Test:** `test_a_loaded_model_evaluates_after_its_run_has_moved` in `tests/job/test_lineage.py`.

**Cost:** Evaluating the run's own data hashes it again.
