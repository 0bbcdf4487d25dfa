# Deletions failed in Azure

**Found by:** a model, running the tests on Azurite.

**How it showed:** A deletion of a folder or a missing file ended with code 75.

**Cause:** A missing blob was believed only with the code `BlobNotFound`, which a batch's reply lacks.

**Fix:** The batch's own word on that blob counts.

**Test:** `tests/store/backends/test_every_request.py`: `test_azures_word_on_each_blob_of_a_deletion_is_understood`.
