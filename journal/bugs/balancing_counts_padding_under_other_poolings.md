# Balancing counts padding under some ways to mask a loss

**Found by:** the tester of the balancing's fixes. 0.5.0 has it too.

**How it showed:** Another padding token gives a router another update if the loss pools by `mask @ h` or by a masked softmax, or if its mask is `mask & (h > 0)`. The equal loss `(h * mask).sum(1)` is right.

**Cause:** `nn/counted_tokens.py` follows no zeros through a product or a softmax, and loses the data's part of a mask that also reads results.

**Fix:** `nn/support.py` works out, forwards, which elements the data makes zero, false or hidden from a softmax. The search asks it at every node that can ignore a part of its input.

**Test:** `test_balancing_is_the_mean_over_the_tokens_that_the_loss_reads`, with seven kinds of weights in four kinds of pooling. 27 of its new cases failed before.

**Cost:** A few bool nodes in such a model's graph.
