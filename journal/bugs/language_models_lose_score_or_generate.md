# An import that trained with an `attention_mask` scored no list or file

**Found by:** a model that tested the fixes to inference (`models/language_models_lose_score_or_generate`). No release had
this.

**How it showed:** A new run on `inputs`, `targets` and that field refused them. With `position_ids` it also refused to
generate.

**Cause:** A fix had made its graph read those fields, which inference doesn't supply.

**Fix:** That part was undone. They are passed only if `arguments` names them, and [rows that need them are
refused](built_in_llama_ignores_an_attention_mask.md) otherwise. A run that names them evaluates only on data that has them.

**Test:** `tests/inference/test_other_losses.py`.

**Cost:** none.
