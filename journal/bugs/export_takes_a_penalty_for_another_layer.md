# An export took a penalty on the model's weights for another layer

**Found by:** the test of a penalty in a batch without weight.

**How it showed:** The export was refused, since "the logits don't depend on" the output layer's weight.

**Cause:** Each use of a parameter is a node of its own, and the penalty's isn't behind the logits.

**Fix:** A further use of one of the model's parameters is no layer unless it meets the rows.

**Test:** `test_such_a_language_model_is_scored_and_exported` in `tests/models/pytorch/test_penalties.py`.
