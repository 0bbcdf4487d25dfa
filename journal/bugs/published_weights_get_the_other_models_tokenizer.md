# Published weights got the tokenizer of the model that they were put in

**Found by:** a model that tested the clients (`published_weights_get_the_other_models_tokenizer`).

**How it showed:** A base model with an instruct model's weights generated with the base's tokenizer. No release had this.

**Cause:** The model's origin outranked the weights'.

**Fix:** The model's origin counts only for weights that name no published model.

**Test:** `test_published_weights_bring_their_tokenizer_to_another_published_model` in `tests/job/test_lineage.py`.
