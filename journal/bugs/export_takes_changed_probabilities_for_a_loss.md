# An export takes changed probabilities for a part of the loss (open)

**Found by:** a model that read the documents (K21).

**How it showed:** A model that mixes its probabilities after the softmax exports only its logits.

**Cause:** DPO, PPO and distillation also compute on the probabilities, and their models are the logits. The graphs don't differ in kind.

**Fix:** None is possible from the graph. `-log(p / 2 + c)` is the likelihood of a mixture, whose prediction is the mixed probability. It is also the forward correction for noisy labels, whose prediction is `p`. Both trace to one graph. In both, the export is the trained transformers model, and gives the logits that `predict` gives. Asking would refuse DPO, PPO and distillation too.

**Test:** `test_probabilities_that_change_after_their_softmax_are_not_the_logits` in `tests/models/pytorch/test_open_faults.py`.
