# `generate` dropped the model's own part of attention's `documents`

**Found by** the model tester of models: `generate_drops_a_fixed_part_of_the_attention_mask`.

**How it showed.** With fixed chunks added to the data's documents, its logits were not those of `predict`.

**Cause.** Only what was computed from the tokens was checked.

**Fix.** So are documents that have a fixed table, and a sequence that crosses one of their edges is refused.

A fixed table in a `mask` that is made of the data was dropped too. Giving all fields one value would refuse plain padding such as `(starts <= positions) & (positions < ends)`.
So each field takes 0, 1, the length, twice that (`lengths_of_unshifted_rows_stop_generation`), the mask's own constants, the positions and a row's two ends, in up to 4,096 combinations. A sequence that reaches a position which none shows is refused.

**Test.** `tests/inference/test_scored_items.py`.

**Cost.** Such a model generates only up to its first hidden position, as decoding has no mask.
