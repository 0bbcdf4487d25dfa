# nanoGPT's attention with dropout was refused

**Found by:** a model tester of the fixes to models (`nanogpts_attention_with_dropout_is_refused`).

**How it showed:** It "computes otherwise after eval()", and so did a copy of BERT's file. 0.3.0 had it too.

**Cause:** With dropout the result has other strides, so `contiguous()` is an operation in one mode alone.

**Fix:** It doesn't count, like `clone`.

**Test:** `test_attention_with_dropout_may_be_made_contiguous` in `tests/models/pytorch/test_unseen.py`.

**Cost:** None.
