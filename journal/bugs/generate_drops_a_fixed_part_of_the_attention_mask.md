# `generate` dropped the model's own part of attention's `documents`

**Found by** the model tester of models: `generate_drops_a_fixed_part_of_the_attention_mask`.

**How it showed.** With fixed chunks added to the data's documents, its logits were not those of `predict`.

**Cause.** Only what was computed from the tokens was checked.

**Fix.** So are documents that have a fixed table, and a sequence that crosses one of their edges is refused.

**Open** is a fixed table in a `mask` that is made of the data. No code was tried for it. The check gives all other fields one value, so it would also refuse plain padding
such as `(starts <= positions) & (positions < ends)`. Its test is expected to fail.

**Test.** `tests/inference/test_scored_items.py`.

**Cost.** None.
