# A second stage took a tokenizer that had changed

**Found by:** a model that tested the clients (`second_stage_on_token_files_inherits_a_changed_tokenizer`).

**How it showed:** Its export had other ids for the added tokens. No release had this.

**Cause:** The weights' tokenizer was checked only if the data was text.

**Fix:** It is checked for any data.

**Test:** `test_token_files_take_no_tokenizer_that_has_changed` in `tests/job/test_lineage.py`.
