# `export` and `generate` took a tokenizer that had changed

**Found by:** a model that tested as a researcher (`researcher/export_ships_a_tokenizer_that_has_changed`).

**How it showed:** After its folder got another tokenizer, the export gave other tokens than the run trained on.

**Cause:** The run's hash of the files was used only as a cache's key. Runs on token files recorded none.

**Fix:** Every run records the hash of a tokenizer on disk, and `Trained.tokenizer` refuses another.

**Test:** `tests/exporting/test_received.py`.

**Cost:** The sources get `tokenizer_hashes`. Stored runs on token files, and those before tokenizer rules 3, have no
hash to compare.
