# A failed download was trained as tokens

**Found by:** a model, testing the `connectors` part, with `connectors/failed_download_is_trained_as_a_token_file`.

**How it showed:** A shard of "404: Not Found" passed.

**Cause:** Text was recognized only from 65 bytes on.

**Fix:** A new bare file is refused if it begins with nothing but text, at any length. Held-out files get this check too.

**Test:** `tests/data/test_new_files.py`: `test_a_failed_download_is_not_tokens`.

**Cost:** A bare file of a few tokens may happen to read as text, and must then be saved as `.npy`.
