# A script that added tokens exported the old tokenizer

**Found by:** a model that tested the connectors (`connectors/script_that_adds_tokens_exports_the_old_tokenizer`).

**How it showed:** After `pretrained(base, vocab=larger)`, the export and `generate` split an added token into others.

**Cause:** A run that names no tokenizer took the published model's.

**Fix:** With `vocab`, such a run has no known tokenizer. The export says so, and text needs `--tokenizer`.

**Test:** `tests/exporting/test_other_base.py`.

**Cost:** That is needed too where `vocab` only padded the table. Without it, `generate` knows no end token.
