# `evaluate` ignores `position_ids` that start again

**Found by:** a model that tested the fixes to models (`models/position_ids_are_checked_unevenly`).

**How it showed:** On rows whose positions restart, `evaluate` of a published Llama attended across the documents. Its loss
was 4.1395 where transformers gives 4.1781, with no message. Training refuses such rows.

**Cause:** Only training looks at a `position_ids` field that the model doesn't read.

**Fix:** **Open.** Nothing was tried for `evaluate`, for lack of time. The script's two cases in training
[are fixed](built_in_llama_ignores_an_attention_mask.md).

**Test:** `tests/inference/test_position_ids.py`, which is expected to fail.

**Cost:** None.
