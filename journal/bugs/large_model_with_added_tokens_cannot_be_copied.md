# A large model with added tokens couldn't be copied

**Found by:** a model that tested models (`models/large_model_with_added_tokens_cannot_be_copied`).

**How it showed:** `copy.deepcopy` raised.

**Cause:** A lazy tensor that had been written to cloned to a plain one, which PyTorch's deep copy refuses.

**Fix:** Lazy tensors copy themselves.

**Test:** `test_a_copy_with_experts_and_added_tokens_is_its_own_model` in `tests/models/pytorch/test_lazy_tensors.py`.
