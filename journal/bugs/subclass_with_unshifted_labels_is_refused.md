# A language model that doesn't shift its labels was refused

**Found by:** a model tester of researchers' workflows (`subclass_with_unshifted_labels_is_refused`).

**How it showed:** On `Tokens`, a subclass with a plain `cross_entropy(logits, labels)` had "a loss of its own". No release had this.

**Cause:** The check assumed that a module shifts an argument named `labels`.

**Fix:** If the loss is the plain one only with the targets as labels, all the checks use those.
Not if the module shifts its inputs instead, which the first fix let pass (`model_that_shifts_its_inputs_trains_two_tokens_ahead`).

**Test:** `test_its_labels_may_be_shifted_by_its_caller` in `tests/models/pytorch/test_on_tokens.py`.

**Cost:** Two to six more forward passes in each check of a language model with the user's loss.
