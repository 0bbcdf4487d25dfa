# `evaluate` ignored `position_ids` that start again

**Found by:** a model that tested the fixes to models (`models/position_ids_are_checked_unevenly`).

**How it showed:** On rows whose positions restart, `evaluate` of a published Llama attended across the documents. Its loss
was 4.1395 where transformers gives 4.1781, with no message. Training refuses such rows.

**Cause:** Only training looked at a `position_ids` field that the model doesn't read.

**Fix:** `evaluate`, `score` and `predict` have training's rule, for every row that they read. Following the ids would be a guess, since
transformers keeps such documents apart only without its cache. The script's two cases in training [are fixed too](built_in_llama_ignores_an_attention_mask.md).

**Test:** `tests/inference/test_position_ids.py`.

**Cost:** None.
