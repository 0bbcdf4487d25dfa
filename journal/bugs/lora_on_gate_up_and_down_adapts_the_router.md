# LoRA on `gate`, `up` and `down` adapted the router

**Found by:** a model that tested the arithmetic (`arithmetic/lora_on_gate_up_and_down_adapts_the_router`).

**How it showed:** The built-in model's router got an adapter, and its experts' gate and up projections none.

**Cause:** `gate` is an MLP's layer in our names and the router in transformers', and both were matched.

**Fix:** Such a pattern is read in the naming that the rest of its list has. Using only one naming for the whole list
was tried first, and lost the parameters that only one of them names.

**Test:** `tests/graph/test_roles.py`.

**Cost:** A stored run keeps its adapters. Its fork is refused if the patterns now mean other layers, until they name
the old ones.
