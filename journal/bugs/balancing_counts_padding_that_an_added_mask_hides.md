# Balancing counts padding that an added mask hides

**Found by:** the tester of clients, in `balancing_counts_padding_that_an_added_mask_hides`.

**How it showed:** The padding's token changed a router's update under a span's cross-entropy, `log_softmax` or `max(dim)`.

**Cause:** The first fix narrowed the mask only at a softmax or `amax`, so a second path from the same scores undid that. It also took a large negative number for a mask, such as a row's reference log-probability before a sigmoid, and then balanced nothing in that row.

**Fix:** A mask that is added to scores narrows the sum itself, for all its readers, as `masked_fill` does. A row's term counts as a mask only if it has a 0, or is under -1e8.

**Test:** Five more cases in `tests/nn/test_counted_tokens.py`, of which three were seen to fail.

**Cost:** None.
