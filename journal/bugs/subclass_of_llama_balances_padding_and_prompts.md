# A subclass of Llama was balanced on padding and prompts

**Found by:** a model that tested the arithmetic (`arithmetic/subclass_of_llama_balances_padding_and_prompts`).

**How it showed:** A model that called `logits`, as the guides do, gave its router another update for another padding
token.

**Cause:** Only `Llama.forward` handed the mask on.

**Fix:** A router only marks its place on the tape. Once the loss is known, its masks are followed back to the last
layers, and give the counted tokens. See journal/balancing-by-the-loss.md.

**Test:** `tests/nn/test_counted_tokens.py`.

**Cost:** Stored runs keep their graphs, and so the flaw.
