# Inference ignored `token_type_ids` that training had lacked

**Found by** a model tester, as a lead with no script.

**How it showed.** `predict` of a BERT took every token for type 0. A second lead: `score` of text called a run on `input_ids` no language model.

**Cause.** A field that the graph doesn't read is dropped, and text is made only into `inputs` and `targets`.

**Fix.** Other types than 0 are refused if the model's config has several. The refusal of text says to give a dataset.

**Test.** `tests/inference/test_position_ids.py`: `test_token_types_that_training_lacked_are_refused_and_so_is_text`.

**Cost.** None.
