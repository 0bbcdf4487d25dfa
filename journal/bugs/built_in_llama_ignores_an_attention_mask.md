# The built-in Llama ignored an `attention_mask`

**Found by:** a model that tested the fixes to inference (`models/built_in_llama_ignores_an_attention_mask`).

**How it showed:** On rows padded on the left, its loss was 5.3166 for 5.2927, with no message.

**Cause:** It reads no such field, and a field that a model doesn't read is dropped.

**Fix:** A new run of a built-in model, or of transformers' own on `inputs` and `targets`, is refused if an unread
`attention_mask` has padding before a token, or `position_ids` don't count from 0, in the row or in each of its `documents`
(`models/packed_rows_with_position_ids_are_refused`). It looks at up to 4,096 rows, spread over each dataset. So does a fork
(`models/fork_trains_on_left_padding`). A mask with four axes is refused (`models/four_axis_attention_mask_is_ignored`), and
positions after the last target may have any number (`models/position_ids_are_checked_unevenly`). Padding whose targets count
is refused as well (`models/padding_under_an_attention_mask_is_scored`). Inference has the same rule for any causal model
(`models/right_padded_eval_of_a_packed_run_is_refused`).

**Test:** `tests/inference/test_other_losses.py`.

**Cost:** With either field, the first start reads those rows.
