# A large model with experts couldn't be copied

**Found by:** a model that tested models (`models/large_model_with_experts_cannot_be_copied_or_saved_in_part`).

**How it showed:** The copy's first pass raised KeyError, and the model's body couldn't be saved.

**Cause:** A deep copy went into the recipe for reading a tensor, which finds its sources by `id`. Only the outermost module read its tensors for `state_dict`.

**Fix:** Copies share the recipe, and every layer has the hook.

**Test:** `test_a_copy_with_experts_and_added_tokens_is_its_own_model` in `tests/models/pytorch/test_lazy_tensors.py`.
