# A built-in model's experts were exported fused

**Found by:** a model that tested the clients (`built_in_experts_are_exported_fused`).

**How it showed:** transformers 4.57 loaded the export with random experts. 0.5.0 has it too.

**Cause:** Only imports had a record of their published names.

**Fix:** Mixtral's and Qwen3-MoE's names are known to the export, and starting weights are joined again by them.

**Test:** `tests/exporting/test_experts.py`.
