# Text was read as bytes despite an inherited tokenizer

**Found by:** a model that tested the clients (`text_is_read_as_bytes_despite_an_inherited_tokenizer`).

**How it showed:** A named held-out set, amended text and a fork's text had a loss of 13.5, and not 0.04.

**Cause:** Only a new run's `[data]` was compared with the weights' tokenizer.

**Fix:** Every table that a start, an amendment or a fork brings is refused in the same way.

**Test:** `test_no_other_text_is_read_as_bytes_beside_an_inherited_tokenizer` in `tests/job/test_lineage.py`.
