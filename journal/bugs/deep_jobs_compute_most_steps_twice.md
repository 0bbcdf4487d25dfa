# Judging each parameter's noise had deep LoRA jobs compute half their steps twice

**Found by:** a model tester of that fix, before any release.

**How it showed:** 32 layers with LoRA and a batch of 4 had a second try in 54 of 100 steps, where 0.7.0 had one. The same tester got an error of 222% past the rule, with one large value in a step that dropped.

**Cause:** Adapters' gradients vary by far more than five times, and any one of hundreds costs the step. And the allowance for a few values that cancel applied to parameters of any size.

**Fix:** Adapters' quanta are 8 times finer, and only parameters of up to 16 values get the allowance. [The options](../judging-sums-by-their-noise.md#what-a-tester-then-found).

**Test:** `tests/optim/test_noise.py`: `test_a_deep_models_adapters_seldom_need_a_second_try` and `test_one_large_value_hides_no_drop`.

**Cost:** Adapters' sums take 10.0 bits a value, where they took 7.6.
