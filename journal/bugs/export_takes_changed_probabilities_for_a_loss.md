# An export takes changed probabilities for a part of the loss (open)

**Found by:** a model that read the documents (K21).

**How it showed:** A model that mixes its probabilities after the softmax exports only its logits.

**Cause:** DPO, PPO and distillation also compute on the probabilities, and their models are the logits. The graphs don't differ in kind.

**Fix:** None, short of asking in all those cases.

**Test:** `test_probabilities_that_change_after_their_softmax_are_not_the_logits` in `tests/models/pytorch/test_open_faults.py`.
