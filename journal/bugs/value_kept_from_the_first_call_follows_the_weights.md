# What `forward` kept from its first call followed the weights

**Found by:** a model tester of PyTorch's idioms (`value_kept_from_the_first_call_follows_the_weights`).

**How it showed:** An anchor that `forward` copied at its first call gave a penalty of 0 for ever, and a running mean of a weight never moved.

**Cause:** The capture records a first call. The check never moved the weights, so such state looked like a cache.

**Fix:** If a pass changes the module's attributes, one with other weights and rows comes before a true one. The job is refused if that
changes the results. A table, a view of a weight, and what is kept from frozen weights pass.

The same tester found that a memory of the last batch passed too, some of which 0.3.0 had refused (`memory_of_the_last_batch_is_dropped`).
An LSTM's carried state has almost no effect at first, so what the other pass left different is replaced by NaN.

**Test:** The last three of `tests/models/pytorch/test_kept_state.py`.

**Cost:** One more forward pass for each number of rows in the check. If it changes attributes, three, and a copy of the weights that train.
