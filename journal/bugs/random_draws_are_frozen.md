# Some random draws became constants

**Found by:** a model that tested models (`models/random_draws_are_frozen`).

**How it showed:** Every step had the same noise.

**Cause:** Generators inside other objects weren't found, and `random.Random()` seeds itself in C.

**Fix:** [The watch](../watching-forward.md) follows objects and containers, and sees a generator that is seeded with
`None`. At first that also refused a copy of a generator, which is made unseeded and then given a state.

**Test:** `tests/nn/test_state.py`.

**Cost:** none.
