# `relu` made NaN of an infinite gradient

**Found by:** a model that tested models (`models/relu_turns_infinite_gradient_into_nan`).

**How it showed:** `x.relu().sqrt()` ended the job at the first unit that was off.

**Cause:** The kernel multiplies the gradient by 0 there, and PyTorch selects 0.

**Fix:** The kernel stays, as stored runs need it. Tracing puts a `where` after each `relu` that reaches a root, a
logarithm, a power or a divisor with no layer in between. Other graphs are unchanged.

**Test:** `test_a_relu_that_is_off_stops_an_infinite_gradient` in `tests/models/pytorch/test_unseen.py`.

**Cost:** Two elementwise operations for each such `relu`.
