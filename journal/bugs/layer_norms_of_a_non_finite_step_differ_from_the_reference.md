# With integer sums, a step that wasn't finite logged made-up norms

**Found by:** a model that tested the arithmetic
(`arithmetic/layer_norms_of_a_non_finite_step_differ_from_the_reference`).

**How it showed:** In a skipped step every layer had a finite `grad_norm`, where the reference logs none for the layers
whose gradient was NaN.

**Cause:** A term that isn't finite is capped and flagged. The flags voided only the whole gradient's norm, and the
layers' norms were taken of the capped integers.

**Fix:** A rank that has flagged a parameter adds "not finite" to its layer's norm.

**Test:** `tests/training/test_not_finite.py`.

**Cost:** none.
