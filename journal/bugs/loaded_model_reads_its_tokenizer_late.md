# A loaded model read its tokenizer late

**Found by:** a model that tested as a researcher (`researcher/loaded_model_reads_its_tokenizer_late`).

**How it showed:** After the folder was overwritten, the old weights got the new model's tokens.

**Cause:** The tokenizer was read at the first request, and the chat template at each.

**Fix:** `load` reads both at once. An outage of the hub is raised, where it used to drop the end tokens.

**Test:** `tests/inference/test_as_trained.py`.

**Cost:** `load` takes the time of reading the tokenizer, which the first request took.
