# The balancing loss was multiplied by the row's length

**Found by:** a model that tested the arithmetic (`arithmetic/balancing_loss_is_multiplied_by_the_row_length`).

**How it showed:** With one loss for each row of 64 tokens it acted 64 times too strongly, and with `mse_loss` on 16
outputs 16 times too weakly.

**Cause:** Each token added a gradient, and the step divided that by the loss's count, whatever it counted.

**Fix:** A row's counted tokens share that row's part of the divisor. See journal/balancing-by-the-loss.md.

**Test:** `tests/nn/test_counted_tokens.py`.

**Cost:** Stored runs keep their graphs, and so the flaw.
