# Balancing counts padding under some ways to mask a loss

**Found by:** the tester of the balancing's fixes. 0.5.0 has it too.

**How it showed:** Another padding token gives a router another update if the loss pools by `mask @ h` or by a masked softmax, or if its mask is `mask & (h > 0)`. The equal loss `(h * mask).sum(1)` is right.

**Cause:** `nn/counted_tokens.py` follows no zeros through a product or a softmax, and loses the data's part of a mask that also reads results.

**Fix:** None yet. The guide's way round is to give the router its mask.

**Test:** `test_padding_is_no_load_however_the_loss_hides_it`.
