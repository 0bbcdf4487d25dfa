# Rebuilt frozen weights were lost in a power cut

**Found by:** a model, testing the `faults` part, with `rebuilt_frozen_weights_are_lost_in_a_power_cut`.

**How it showed:** The shard was empty, and every checkpoint gave code 3.

**Cause:** It was renamed into place without a sync.

**Fix:** The file and its folder are synced.

**Test:** `tests/store/test_files.py`: `test_a_directory_syncs`.

**Cost:** None.
