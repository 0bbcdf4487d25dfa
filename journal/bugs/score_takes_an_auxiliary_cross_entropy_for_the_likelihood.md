# `score` took an auxiliary cross-entropy for the likelihood

**Found by** a model that tested as a researcher: `score_takes_an_auxiliary_cross_entropy_for_the_likelihood`. Release 0.3.0 has it.

**How it showed.** With a term for prompts or for later tokens before the main one, `score` and the perplexity were that term's.

**Cause.** The first cross-entropy of the output was taken.

**Fix.** Of several with the same logits, the one is taken that best follows the targets and the mask of a made-up batch. If the model shifts its own targets, it is the first that leaves out at most one of each row.
Without a `targets` field, nothing tells terms of one size apart, so the first stays.

**Test.** `tests/inference/test_auxiliary_terms.py`.

**Cost.** None.
