# Some unused files are never deleted

**Found by:** a model that read the code (K63).

**How it showed:** The frozen weights of a failed first save, and a feed's unused rows, take space for good.

**Cause:** They are named by their bytes, so a later writer may be about to rely on the very same file.

**Open:** Deleting them safely needs a fence against that writer, which has not been tried.

**Test:** `tests/store/test_open_limits.py`: `test_the_frozen_weights_of_a_failed_first_save_are_deleted`. It is expected to fail.
