# A second stage stated another context length

**Found by:** a model that tested the fixes to imports (`try_more`, cases `ctx adapter` and `fromtorch`).

**How it showed:** After an exported adapter, the export had the base's length, and not the adapter's longer rows. And a module of `from_torch` that was given a shorter length exported its weights' longer one, where 0.5.0 kept it.

**Cause:** An adapter recorded no length. And a module's config doesn't show whether its length was chosen, or is the base model's, which the weights' must outrank.

**Fix:** An adapter's `samebits.json` has the length. A module's length counts as chosen if it differs from that of the folder that the module came from, or without a folder from its class's default.

**Test:** `test_an_adapter_hands_on_a_longer_context` and `test_a_module_keeps_a_shorter_context_that_its_script_chose`.
