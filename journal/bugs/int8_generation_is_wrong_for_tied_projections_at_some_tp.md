# In int8, generation depended on TP if two projections were tied

**Found by:** a model that tested the arithmetic
(`arithmetic/int8_generation_is_wrong_for_tied_projections_at_some_tp`).

**How it showed:** With `down.weight = up.weight`, `generate` gave other tokens at tp=2 than at tp=1 and than `predict`.

**Cause:** A decoder quantizes each weight once, and named the result by the weight, the offset and the shape. A square
slice and its transpose had one name.

**Fix:** The name has all that the packing depends on: the strides and the number of leaves too. Only operands that are
stored weights are kept in this way.

**Test:** `tests/inference/test_tied_projections.py`.

**Cost:** none.
