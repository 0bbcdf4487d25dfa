# Saves were confirmed on frozen weights that had rotted

**Found by:** a model that read the code (K4).

**How it showed:** With the starting weights gone, no checkpoint could be loaded.

**Cause:** A save checked only their lengths and headers.

**Fix:** Each full save reads them, and rebuilds a damaged one or fails.

**Test:** `tests/store/test_frozen_weights.py`: `test_a_save_rebuilds_a_file_that_has_rotted_since_the_load`.

**Cost:** Each full save reads all frozen weights, shared among the ranks.
