# Inference ignored the `attention_mask` of a wrapped or edited model

**Found by** the model tester of models: `peft_model_ignores_attention_mask_in_inference`.

**How it showed.** `predict`, `evaluate` and `score` attended to left padding if PEFT wrapped the model.

**Cause.** The check was only for a model that transformers builds from its config.

**Fix.** It is for every module with such a config.

**Test.** `tests/inference/test_position_ids.py`: `test_an_edited_model_refuses_padding_and_positions_that_it_does_not_read`.

**Cost.** A module that hides its padding by itself must be given rows without the field.
