# A hybrid with an `attention_mask` couldn't generate

**Found by:** a model that tested models (`models/hybrid_trained_with_an_attention_mask_cannot_generate`).

**How it showed:** It was called no language model.

**Cause:** Its layers multiply by the mask, and decoding dropped only the attention's.

**Fix:** Decoding drops that product too, since it has no padding.

**Test:** `test_a_hybrid_that_trained_with_a_mask_generates` in `tests/inference/test_lengths.py`.
