# A cut export gave up the earlier model

**Found by:** a model tester, who ran the last release and this one on the same input.

**How it showed:** After `export --overwrite` was killed, an export of another run replaced the whole earlier model without `--overwrite`.

**Cause:** All the names in a marker counted as the cut command's remains.

**Fix:** A main file that is there is never among the remains.

**Test:** `tests/data/test_outputs.py`.

**Cost:** None.
