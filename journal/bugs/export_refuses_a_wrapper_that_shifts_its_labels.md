# An export refused a wrapper that shifts its labels

**Found by:** the clients' tester, a model (`refusals_without_an_upgrade_step`). It was a regression, in no release.

**How it showed:** A wrapper of T5 that made `decoder_input_ids` from its labels was told "Your code decides by the data".

**Cause:** `== -100` counted as a branch on a token.

**Fix:** It doesn't, since no token is -100, and the compared rows keep their ignored labels.

**Test:** `test_a_wrapper_may_shift_its_labels_for_a_decoder` in `tests/exporting/test_as_loaded.py`.

The script's other case is no bug. The harness refuses a question that an import can't read whole, where 0.5.0 cut it shorter than `hf` does and so gave other scores. The refusal now names the `max_length` that accepts that cut.
