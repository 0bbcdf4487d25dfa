# A module's own `train(mode)` was never called

**Found by:** a model that tested models (`models/eval_mode_set_by_train_method_is_missed`).

**How it showed:** `evaluate` kept a margin that PyTorch drops after `eval()`.

**Cause:** The check set each `training` flag itself.

**Fix:** It calls `eval()`, on copies of the weights that such a method could change. If `eval()` computes, as to merge
adapters, only the values are compared.

**Test:** `test_what_a_modules_own_train_method_switches_is_refused` in `tests/models/pytorch/test_unseen.py`.

**Cost:** The check holds a second copy of the weights under a module with its own `train`.
