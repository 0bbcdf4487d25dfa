# `lora.train` of a module trained only its bias

**Found by:** a model that tested the clients (`lora_train_of_a_head_trains_only_its_bias`), after a lead from one that
tested the arithmetic.

**How it showed:** `router` on the built-in experts, and `lm_head` on RoBERTa, left the module's layers frozen.

**Cause:** A name matched a parameter less its `.weight` or `.bias`, and nothing deeper.

**Fix:** In `train`, a module's name means all that it holds.

**Test:** `tests/graph/test_roles.py`.

**Cost:** A stored run keeps its adapters. Its fork is refused if the patterns now mean other layers, until they name
the old ones.
