# A module whose `train` is a loop ended in a traceback

**Found by:** a model that tested the fixes to tracing (`tracing/module_whose_train_is_a_loop_ends_in_a_traceback`).

**How it showed:** `train(loader, epochs)` gave a `TypeError`. No release had this. A module made under `inference_mode`
gave a `RuntimeError`.

**Cause:** The check had begun to call `eval()`, whatever those methods take.

**Fix:** If a part's methods take anything but flags, it sets the modes itself. At first it wanted exactly one argument,
which a model tester found too strict (`models/train_with_another_signature_hides_eval_mode`). A module made under
`inference_mode` is refused.

**Test:** `test_a_train_method_that_is_a_loop_is_not_called` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
