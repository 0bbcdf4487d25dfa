# Balancing takes large targets for a mask

**Found by:** the tester of the arithmetic's fixes, in `large_targets_are_taken_for_a_mask`. The fix for added masks had caused it.

**How it showed:** In a regression whose rows had targets of 0 and over 1,000, a metric of the largest error changed a router's update. So did a log-cosh loss.

**Cause:** Any term with a 0 counted as a mask, and any reader that weighs scores narrowed the sum for all others, even a metric's.

**Fix:** A row is a mask only if it has two levels that are 1,000 apart. Only the loss's own nodes count, and an element is hidden only if all that weigh it agree. Rows of targets with just two such levels can still be mistaken, under a loss like `exp(d) - d`.

**Test:** Seven more cases in `tests/nn/test_counted_tokens.py`.

**Cost:** None.
