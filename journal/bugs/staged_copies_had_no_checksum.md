# Staged outputs and downloaded copies had no checksum

**Found by:** a model, by reading.

**How it showed:** In tests, bytes that changed on the local disk were uploaded, or used as the bucket's.

**Cause:** A staged file was trusted, and a cached one was known by its size and time.

**Fix:** Checksums are taken as the bytes are written. A staged file is checked as each part is read, a cached copy before each use, and a text's copy after it has been read.

**Test:** `test_a_file_that_its_disk_has_changed_is_not_uploaded` in `tests/data/test_outputs.py`, and `test_a_copy_that_its_disk_has_changed_is_not_used` in `tests/data/test_unreadable.py`.

**Cost:** One more reading of each copy, which was not timed. A cached copy that changes between its check and its use is not noticed.
