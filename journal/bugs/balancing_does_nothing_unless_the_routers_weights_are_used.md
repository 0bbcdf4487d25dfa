# Balancing did nothing unless the router's weights were used

**Found by:** a model that tested the arithmetic
(`arithmetic/balancing_does_nothing_unless_the_routers_weights_are_used`).

**How it showed:** A model that took its weights from `routing.probabilities` logged a balancing loss that had no
effect, and its bias never moved.

**Cause:** Both effects hung on `weights`, which tracing then dropped.

**Fix:** They hang on the first reader of the router that backward reaches.

**Test:** `tests/nn/test_counted_tokens.py`.

**Cost:** Stored runs keep their graphs, and so the flaw.
