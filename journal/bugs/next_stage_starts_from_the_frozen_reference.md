# The next stage started from a frozen reference model

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/next_stage_starts_from_the_frozen_reference`).

**How it showed:** `weights = "RUN"` after a run with the reference declared first took the untrained one.

**Cause:** `state_dict` gave transformers' names to the first Llama.

**Fix:** Of several, the one that trains gets them. On the way in, they go to the first part that the weights don't have
under its own names. Weights that could be a new student's or its published teacher's are refused.

**Test:** `tests/models/test_matching.py`.

**Cost:** In a stored run of that kind, all tensors have the model's own names.
