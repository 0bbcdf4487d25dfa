# An adapter lacked the rows of added tokens

**Found by:** a model that tested models (`models/adapter_lacks_the_rows_of_resized_embeddings`).

**How it showed:** After `resize_token_embeddings`, PEFT gave other logits than the run.

**Cause:** Nothing recorded that the embeddings weren't the base's.

**Fix:** The capture compares the vocabulary with that of the folder that the module came from, and the adapter holds the embeddings if they differ or that is unknown. They stay frozen, so stored runs keep their graphs.

**Test:** `test_an_adapter_has_the_rows_of_added_tokens` in `tests/exporting/test_as_loaded.py`.

**Cost:** A run from 0.5.0 has no such record. Export its merged model.
