# Muon and LoRA skipped hidden layers

**Found by:** a model that tested the arithmetic (`arithmetic/muon_and_lora_skip_hidden_layers_of_own_models`).

**How it showed:** Layers before a cosine router, and the last one before `x @ embed.weight.T`, got no adapter, and
AdamW in place of Muon.

**Cause:** The first reached the choice through the input's length, and so passed for routers. The second had no linear
layer after it.

**Fix:** `graph/roles.py` has each role once. A layer that feeds a router's product is no router, and any product with
weights is a layer. An optimizer's moments depend on the roles, so a stored graph keeps `rules = 1`.

**Test:** `tests/graph/test_roles.py`.

**Cost:** A fork can't change these roles under Muon, or its adapters. That takes a new run from the weights.
