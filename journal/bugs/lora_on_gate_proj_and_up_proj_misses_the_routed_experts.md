# LoRA on `gate_proj` and `up_proj` missed the routed experts

**Found by:** a model that tested the arithmetic (`arithmetic/lora_on_gate_proj_and_up_proj_misses_the_routed_experts`).

**How it showed:** On DeepSeek-V3, those projections of the routed experts stayed frozen.

**Cause:** The fused tensor was known only as `gate_up_proj`.

**Fix:** The name of either part means the fused tensor too.

**Test:** `tests/graph/test_roles.py`.

**Cost:** A stored run keeps its adapters. Its fork is refused if the patterns now mean other layers, until they name
the old ones.
