# `score` hid the prompt from a model whose attention reads `mask`

**Found by** the model tester of models: `score_hides_the_prompt_from_attention`.

**How it showed.** Every prompt of one length and last token gave an answer the same likelihood.

**Cause.** An item's `mask` says which targets are scored, and this model took it for padding.

**Fix.** A pair or a chat is refused if the logits depend on `mask`. The right value of that field can't be known: a model may also have trained with its prompts marked by it. Whole texts are scored.

**Test.** `tests/inference/test_scored_items.py`.

**Cost.** Such a model scores an answer as the difference of two texts, or as a row of a dataset.
