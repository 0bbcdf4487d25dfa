# Integer sums never trained the weights of small inputs

**Found by:** a model that tested the arithmetic (`arithmetic/integer_sums_never_train_the_weights_of_small_inputs`).

**How it showed:** The weights of a feature 1,000 times smaller than the others reached 0.04, and 0.82 with float sums.

**Cause:** A row's quantum followed its mean, so the small weight's terms rounded to 0.

**Fix:** With AdamW, a quantum is at most twice the smallest term that the row's `v` shows. Those weights now reach
0.68. Rounding without bias is not enough by itself, since AdamW divides by the noise too.

**Test:** `tests/optim/test_unbiased_sums.py`.

**Cost:** See journal/unbiased-sums.md.
