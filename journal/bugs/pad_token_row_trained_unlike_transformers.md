# The built-in Llama trained the padding token's row

**Found by:** a model that tested public bug reports and data (`reports/pad_token_row_trained_unlike_transformers`).

**How it showed:** After one step that row differed from transformers'.

**Cause:** `pad_token_id` was listed as inert, but transformers makes it the embedding's `padding_idx`.

**Fix:** It becomes `model.pad_token`, whose lookups are detached. Stored runs go on without it.

**Test:** `tests/models/test_padding_token.py`, `tests/frozen/test_mended_models.py`.

**Cost:** A new key in the spec of such models, and one `where` after the lookup.
