# An unread mask passed if its first rows hid nothing

**Found by:** a model that tested models (`models/mask_is_ignored_if_the_first_rows_hide_nothing`).

**How it showed:** A run trained on the hidden targets of 4 rows in 512.

**Cause:** Only 256 rows of the training data were read.

**Fix:** Every mask is read whole, the held-out sets' too. One with over 16 million values counts as hiding some. Tokens
without a mask file need no reading.

**Test:** `test_an_unread_mask_is_refused_wherever_it_hides_a_target` in `tests/models/pytorch/test_unseen.py`.

**Cost:** A large unread mask is refused even if it hides nothing.
