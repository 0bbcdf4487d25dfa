# A pairwise reward model saturates in every step

**Found by:** the tester of clients, in `pairwise_reward_model_saturates_in_every_step`.

**How it showed:** With integer sums, 139 of 150 steps had `saturated/head.bias`. Worse, a true gradient that came later was lost, since both of its terms were capped.

**Cause:** The two uses of the bias cancel. Quanta followed only the sums, and so fell until the terms no longer fitted.

**Fix:** The kernels record each row's largest value, rounded up to a power of two, in place of the flag for values that aren't zero. If it is over 8 times the sums' peak, the quanta keep room for it. Rules that used only `saturated` were weighed, and each would have raised that alarm every few steps.

**Test:** `test_uses_that_have_long_cancelled_still_have_room`.

**Cost:** One more number for each parameter in a step's totals. The kernels' time is in [the decision](../unbiased-sums.md#what-it-costs).
