# `c.000` and `c.001` shared one mask

**Found by** the tester of connectors, a model: `connectors/outputs_that_differ_in_their_suffix_share_a_mask`.

**How it showed.** `prepare --out c.001 --overwrite` replaced the mask of `c.000`, which then trained on other targets.

**Cause.** A mask is named by its tokens' stem.

**Fix.** An output whose mask or boundaries would also be another token file's is refused, with a name that works. Renaming masks was rejected, since stored runs find their boundaries by that name.

**Test.** `tests/test_userfiles.py`: `test_two_outputs_never_share_a_mask`.

**Cost.** None.
