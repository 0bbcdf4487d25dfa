# Untying an imported model drew its head at random

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/untying_an_import_draws_its_head_at_random`).

**How it showed:** Nothing of ours said so.

**Cause:** Tensors that a user's settings added were taken for a classifier's head.

**Fix:** Untying is refused, as for a built-in model, and other added parameters get the usual warning.

**Test:** `tests/models/pytorch/test_published.py`.

**Cost:** None.
