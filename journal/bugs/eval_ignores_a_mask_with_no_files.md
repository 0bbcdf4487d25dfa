# `eval` ignored `--mask` if it got no files

**Found by:** a model that tested the connectors, as a lead with no script.

**How it showed:** The loss was that of the data without the mask.

**Cause:** `mask`, `dtype` and `field` were read only on the way for files.

**Fix:** They are refused without files.

**Test:** The last of `tests/inference/test_unread_masks.py`.

**Cost:** none.
