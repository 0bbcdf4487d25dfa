# Experts' biases got weight decay

**Found by:** a model that tested the arithmetic (`arithmetic/experts_biases_get_weight_decay`).

**How it showed:** gpt-oss's `gate_up_proj_bias` and `down_proj_bias` decayed, unlike its other biases.

**Cause:** Decay went by the number of axes, and these have a row for each expert.

**Fix:** A parameter that is named as a bias or a norm's, and is no product's weight, is a vector whatever its axes. The
graph alone can't tell such a table from one of positions, so the name counts, as in transformers' Trainer.

**Test:** `tests/graph/test_roles.py`.

**Cost:** Stored runs keep their graphs, and so the flaw.
