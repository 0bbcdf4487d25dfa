# Drives that were away made a sound log damaged

**Found by:** a model, testing the `connectors` part, with `connectors/drives_that_are_away_make_a_sound_log_damaged`.

**How it showed:** Intact runs ended with 3 while one erasure set lacked its quorum.

**Cause:** A readable file of another set was taken for proof that the store was sound.

**Fix:** `SlowDownRead` is an outage unless MinIO's health page says that every set has its quorum.

**Test:** `tests/cloud/test_gateways.py`: `test_no_file_is_damaged_while_minio_lacks_drives`.

**Cost:** Behind a proxy that hides that page, a rotten object gives 75.
