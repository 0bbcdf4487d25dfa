# A run without a checkpoint gave its untrained weights

**Found by:** a model that tested as a researcher (`researcher/weights_of_a_run_without_a_checkpoint_are_untrained`).

**How it showed:** A second stage trained from random numbers, in silence, after the first had failed in step 1.

**Cause:** With no step named, reading a run falls back on step 0.

**Fix:** Starting weights refuse that fallback. Step 0 can still be named.

**Test:** `test_a_run_without_a_checkpoint_gives_no_weights` in `tests/job/test_lineage.py`.
