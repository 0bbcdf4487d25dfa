# Integer sums pushed weights one way if they were used twice

**Found by:** a model that tested the arithmetic
(`arithmetic/integer_sums_push_all_weights_one_way_if_they_are_used_twice`).

**How it showed:** In a reward model, a layer's mean drifted by over half its deviation in 500 steps.

**Cause:** A second use's offsets didn't add up to 0, and were the same in every step.

**Fix:** Each step shuffles a parameter's evenly spaced offsets and shifts them, so each term's is uniform. New runs and
forks have `unbiased_sums` in their spec.

**Test:** `tests/optim/test_unbiased_sums.py`.

**Cost:** See journal/unbiased-sums.md.
