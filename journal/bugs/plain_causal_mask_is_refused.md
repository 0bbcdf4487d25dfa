# Rows with the plain causal `attention_mask` were refused

**Found by:** the model tester of connectors (`connectors/plain_causal_mask_is_refused`).

**How it showed:** Rows with a `[1, length, length]` causal mask, as Megatron's datasets give, were refused for a built-in model.
Release 0.3.0 trained them rightly.

**Cause:** The [check of an unread mask](built_in_llama_ignores_an_attention_mask.md) took only all ones for a mask with more axes.

**Fix:** It also takes one that hides just the later keys, in any of the three usual forms.

**Test:** `tests/models/test_causal_masks.py`.

**Cost:** None.
