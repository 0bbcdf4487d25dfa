# Held-out arrays that were also a source of the mixture were trained on

**Found by** the model tester of the last fixes: `held_out_part_in_a_mixture_is_trained_on`.

**How it showed.** `Mixture(a=(train, 1), b=(val, 1))` with `held_out=val` trained, and logged a held-out loss of 0.014 on random labels.

**Cause.** [A fix](scoring_the_training_part_is_refused.md) let a script score any rows that it trains on, and so one source of a mixture.

**Fix.** Trained rows may be scored only if they are all of the training data, or if a named set is a whole source. Whole arrays as both a source and `held_out`, which 0.3.0 took too, are refused.

**Test.** `tests/audit/test_held_out_apart.py`: `test_but_not_a_part_that_is_one_source_of_its_mixture`, and the next.

**Cost.** None. At first a source's training part was refused as a named set, and so was a source with no weight (`split_source_of_a_mixture_is_refused_as_a_named_set`). The last test of that file shows both.
