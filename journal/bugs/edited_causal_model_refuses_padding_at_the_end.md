# An edited causal model refused padding at a row's end

**Found by:** a model that read the documents (K64).

**How it showed:** Trained without an `attention_mask`, a subclass of BLOOM refused one in `predict`, `score` and `evaluate`.

**Cause:** Attention that is written out doesn't show in the graph whether it is causal, and a subclass's name proves nothing.

**Fix:** The ranks run one row twice, with other tokens in its second half. The first half of the logits must keep its bits.

**Test:** `test_a_subclass_whose_attention_is_written_out_takes_padding_at_the_end` in `tests/inference/test_unread_masks.py`.

**Cost:** Two more passes over a leaf for each batch of such a model that has a mask.
