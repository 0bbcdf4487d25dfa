# A second adapter named a base with other rotary settings

**Found by:** a model that tested the clients (`second_stage_adapter_names_a_base_with_another_rope`).

**How it showed:** After `pretrained(..., rope_theta=1e6)` with an adapter as the weights, `AutoPeftModel` was off by 80%.

**Cause:** The user's keys were recorded only with the published weights, and the comparison of configs skipped tables.

**Fix:** The keys are recorded with any weights, and the rotary settings are compared.

**Test:** `test_a_second_adapter_names_its_base_only_with_the_same_settings` in `tests/exporting/test_as_loaded.py`.
