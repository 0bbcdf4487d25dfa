# A tokenizer that was only saved again counted as changed

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** After `from_pretrained(folder).save_pretrained(folder)`, `export` and `generate` were refused.

**Cause:** The hash took in what transformers notes in the files, such as `is_local` and the last truncation.

**Fix:** A run records a hash of the parsed files without those keys. A text run of 0.3.0 has only the exact hash, and a
release of transformers that rewrites the files still counts as a change: both need `--tokenizer`.

**Test:** `tests/exporting/test_saved_again.py`.

**Cost:** Runs on text get `tokenizer_hashes` too.
