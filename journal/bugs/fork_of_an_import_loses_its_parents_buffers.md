# A fork of an import lost its parent's buffers

**Found by:** a model that tested models (`models/fork_of_an_import_loses_its_parents_buffers`).

**How it showed:** A fork with a newly built module reset BatchNorm's statistics, or a router's bias.

**Cause:** A fork copies a checkpoint, which has only parameters.

**Fix:** A fork is refused unless its other tensors equal its parent's, and the message gives the weights to pass. Replacing them in silence was weighed: it would drop a buffer that the user changed on purpose, and the user's own job could no longer resume the fork.

**Test:** `test_a_fork_cannot_lose_its_parents_buffers` in `tests/models/pytorch/test_given_weights.py`.
