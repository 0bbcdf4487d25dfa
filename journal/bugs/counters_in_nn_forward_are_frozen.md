# Counters in objects, arrays and globals were frozen

**Found by:** a model that tested models (`models/counters_in_nn_forward_are_frozen`).

**How it showed:** A term that warms up by a count stayed off for the whole run.

**Cause:** Only numbers in a module's own attributes were watched.

**Fix:** [One watch](../watching-forward.md) serves both kinds of model. It refuses only new runs.

**Test:** `tests/nn/test_state.py`.

**Cost:** A user's `forward` is traced twice.
