# A second stage can state another context length (open)

**Found by:** a model that tested the fixes to imports (`try_more`, cases `ctx adapter` and `fromtorch`).

**How it showed:** After an exported adapter, the export has the base's length, and not the adapter's longer rows. And a module of `from_torch` that was given a shorter length exports its weights' longer one, where 0.5.0 kept it. Both compute the trained model.

**Cause:** An adapter records no length. And a module's config doesn't show whether its length was chosen, or is the base model's, which the weights' must outrank.

**Fix:** None yet, and none was tried. The key counts if it is given to `pretrained`.

**Test:** `test_an_adapter_hands_on_a_longer_context` and `test_a_module_keeps_a_shorter_context_that_its_script_chose`.
