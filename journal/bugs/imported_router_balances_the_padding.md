# An imported router was balanced on padding

**Found by:** a model that tested the arithmetic (`arithmetic/imported_router_balances_the_padding`).

**How it showed:** With a mask of integers, one named `loss_mask`, or targets of -100, another padding token gave the
router another update.

**Cause:** The import guessed the mask from the names of fields.

**Fix:** A router only marks its place on the tape. Once the loss is known, its masks are followed back to the last
layers, and give the counted tokens. See journal/balancing-by-the-loss.md.

**Test:** `tests/nn/test_counted_tokens.py`.

**Cost:** Stored runs keep their graphs, and so the flaw.
