# An infinite bias became NaN in a committed checkpoint

**Found by:** a model that tested the arithmetic (`arithmetic/infinite_bias_becomes_a_nan_in_a_committed_checkpoint`).

**How it showed:** Starting weights banned a class with a bias of minus infinity. With SGD or the delay, step 1 was
saved with NaN there, and a later step ended the run with code 5.

**Cause:** SGD adds the weight times its decay even if that is 0, and the delay's forecast subtracts the weight from
itself.

**Fix:** A new run with either is refused if a trainable starting weight is infinite, before anything is written. A
large finite value bans a class as well. Mending the kernel would have changed the digests of stored runs, and a second
SGD rule is too much for this.

**Test:** `tests/api/test_infinite_weights.py`.

**Cost:** With SGD or the delay, a run's first start reads its starting weights once more.
