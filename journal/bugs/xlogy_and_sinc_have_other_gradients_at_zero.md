# `xlogy` and `sinc` had other gradients at 0

**Found by:** a model that tested models, as a lead with no script.

**How it showed:** At an argument of exactly 0, `xlogy` had no gradient, where PyTorch has `log(y)`, and that of `sinc` was NaN.
The check refused this only if the first rows had such a 0.

**Cause:** The import took PyTorch's definitions in other operations, which give only the values.

**Fix:** Both have rules of their own. The same lead named `scatter` with a repeated index. That is unchanged: PyTorch gives a
gradient to the overwritten source too, and ours is the true one.

**Test:** `test_gradients_at_zero_are_pytorchs` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
