# An export doubled Llama 3.2's context length

**Found by:** a model that tested as a researcher (`researcher/export_doubles_context_length_of_llama_3_2`).

**How it showed:** `max_position_embeddings` was 262,144, not 131,072.

**Cause:** The scaling's factor was taken for a ratio of lengths, which only YaRN's is.

**Fix:** With Llama 3's scaling, a published length stands.

**Test:** `tests/exporting/test_configs.py`.

**Cost:** None.
