# A large model's shared memory went unseen

**Found by:** a model that tested models (`models/large_models_parameters_that_share_memory_train_apart`).

**How it showed:** `head.weight.data = embed.weight.data` trained apart, where a small model is refused.

**Cause:** The guard skipped tensors that stay in their files.

**Fix:** Those have addresses too, within their storage.

**Test:** `test_parameters_that_share_memory_are_refused` in `tests/models/pytorch/test_lazy_tensors.py`.
