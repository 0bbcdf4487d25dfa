# A loaded int8 model broke after a call with another instruction set

**Found by:** a model that tested the arithmetic (`arithmetic/loaded_model_breaks_after_another_calls_instruction_set`).

**How it showed:** After `train_reference` with another `layout.isa`, the model scored NaN or raised MemoryError.

**Cause:** That call changed the process's instruction set for good, and the model keeps weights that were packed for
the earlier one.

**Fix:** The call's choice ends with it. A loaded model also keeps the set under which it was loaded, so it works inside
such a call's callback too. The name of a kept panel has its set.

**Test:** `tests/api/test_instruction_sets.py`.

**Cost:** None.
