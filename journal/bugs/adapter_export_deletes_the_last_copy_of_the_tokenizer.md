# An adapter's export deleted the last tokenizer

**Found by:** a model that tested models (`models/adapter_export_deletes_the_last_copy_of_the_tokenizer`).

**How it showed:** `export --adapter --overwrite` removed the only copy of the run's tokenizer.

**Cause:** The guard ran only for merged exports, and only if the whole folder was gone.

**Fix:** It runs for every export that writes no tokenizer, also if the file alone is gone or has changed.

**Test:** `test_an_adapter_spares_the_last_copy_of_the_tokenizer` in `tests/exporting/test_overwriting.py`.
