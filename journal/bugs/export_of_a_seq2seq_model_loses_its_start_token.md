# An encoder-decoder's export lost its decoder's start token

**Found by:** a model that tested the connectors (`connectors/export_of_a_seq2seq_model_loses_its_start_token`).

**How it showed:** With a tokenizer whose folder had no `generation_config.json`, transformers generated other text from a
BART's export than from the module.

**Cause:** The export made that file from the tokenizer's special tokens, and transformers then reads none from `config.json`.

**Fix:** The file gets the config's `decoder_start_token_id` and its forced tokens.

**Test:** the last of `tests/exporting/test_wrapped.py`.

**Cost:** none.
