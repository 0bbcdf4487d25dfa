# LoRA that trained the router ignored `bias_rate`

**Found by:** a model that tested the arithmetic (`arithmetic/lora_that_trains_the_router_ignores_bias_rate`).

**How it showed:** With `lora.train = ["gate"]` on DeepSeek-V3, the router trained and its bias stayed.

**Cause:** A layer's name matched only its `.weight` and `.bias`, and LoRA froze the rest.

**Fix:** A router's bias is kept moving whenever its weight trains or has an adapter.

**Test:** `tests/graph/test_roles.py`.

**Cost:** A stored run keeps its adapters. Its fork is refused if the patterns now mean other layers, until they name
the old ones.
