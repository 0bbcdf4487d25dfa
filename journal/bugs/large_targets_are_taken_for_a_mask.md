# Balancing takes large targets for a mask

**Found by:** the tester of the arithmetic's fixes, in `large_targets_are_taken_for_a_mask`. The fix for added masks had caused it.

**How it showed:** In a regression whose rows had targets of 0 and over 1,000, a metric of the largest error changed a router's update. So did a log-cosh loss.

**Cause:** Any term with a 0 counted as a mask, and any reader that weighs scores narrowed the sum for all others, even a metric's.

**Fix:** A softmax, `exp` or sigmoid narrows only its own input, where the gradient really is zero. Only a maximum that the loss needs narrows the sum for its other readers, as `log_softmax` requires.
A first try asked for two levels in a row instead. The same tester broke it with two overlapping masks, and with a sigmoid, which a shift changes.

**Test:** Twelve more cases in `tests/nn/test_counted_tokens.py`.

**Cost:** None.
