# Integer sums were biased if a batch ended in masked rows

**Found by:** a model that tested the arithmetic (`arithmetic/integer_sums_are_biased_if_a_batch_ends_in_empty_rows`).

**How it showed:** With the second half of 256 leaves masked, the gradient erred by 46%, and every element was too low.

**Cause:** Offsets rose with the leaf's place, and cancelled only if all leaves had a gradient.

**Fix:** Each step shuffles a parameter's evenly spaced offsets and shifts them, so each term's is uniform. New runs and
forks have `unbiased_sums` in their spec.

**Test:** `tests/optim/test_unbiased_sums.py`.

**Cost:** See journal/unbiased-sums.md.
