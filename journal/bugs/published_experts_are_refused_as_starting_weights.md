# Published experts were refused as `weights`

**Found by:** a model that tested models (`models/published_experts_are_refused_as_starting_weights`).

**How it showed:** So were weights without a head. The message blamed a hook.

**Cause:** Only transformers' renamings were undone, and an import took no missing parameter.

**Fix:** transformers itself converts such tensors. A missing parameter keeps the module's values, with a warning, if no given tensor is unknown.

**Test:** `test_a_tensor_for_each_expert_is_joined` in `tests/models/pytorch/test_given_weights.py`.
