# Two readers of attention's dropout got different masks

**Found by:** a model that tested models (`models/attention_dropout_is_drawn_twice`).

**How it showed:** Attention that was normalized again after its dropout had another median loss than in PyTorch.

**Cause:** The dropout went into the kernel, which draws for itself, whoever else read it.

**Fix:** Attention whose dropout has another reader stays as separate operations.

**Test:** `test_two_readers_of_attentions_dropout_share_one_draw` in `tests/models/pytorch/test_unseen.py`.

**Cost:** Such attention stores its scores, and can't generate.
