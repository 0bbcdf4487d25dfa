# Advice to amend again couldn't work for a checkpoint of 0.3.0

**Found by:** a model tester of the stores, as a lead with no script.

**How it showed:** A restored log lacked an amendment. After it was given again as advised, `train` still gave code 3.

**Cause:** A manifest of 0.3.0 doesn't name its amendments, so nothing shows that the new one is the same.

**Fix:** For such a checkpoint the message gives only the ways that work: a newer log, a fork or a rewind.

**Test:** `tests/store/test_restores.py`: `test_nor_if_specs_shows_one_that_changed_no_bit_yet`.

**Cost:** None.
