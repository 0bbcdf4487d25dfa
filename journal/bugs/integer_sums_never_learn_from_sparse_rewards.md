# Integer sums never learnt from sparse rewards

**Found by:** a model that tested the arithmetic (`arithmetic/integer_sums_never_learn_from_sparse_rewards`).

**How it showed:** With a reward in one step of five, accuracy was 22%, and 90% with float sums.

**Cause:** Each gradient of zeros divided the quanta by 4, until every real gradient was capped to nothing.

**Fix:** A parameter whose gradient is zero keeps its quanta. A row of zeros stops at 2^-8 of the parameter's peak, and
no row falls far under what its moments remember, which covers a tiny penalty between rewards. The script's accuracy is
now 89%.

**Test:** `tests/optim/test_unbiased_sums.py`.

**Cost:** See journal/unbiased-sums.md.
