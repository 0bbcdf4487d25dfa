# A cut upload left no model, a wrong one, or files that the same line refused

**Found by:** two model testers.

**How it showed:** A killed `export --overwrite` left neither model, or old weights under the new `samebits.json`. Two `prepare` commands left one's mask on the other's tokens. After a kill, the same line ended with 2.

**Cause:** The main file was deleted first, and the others went up under their final names, unconditionally. Nothing marked them as unfinished.

**Fix:** See [outputs in a bucket](../outputs-in-a-bucket.md).

**Test:** `tests/data/test_outputs.py` cuts a command, or runs a second one, at each of its requests.

**Cost:** About five more small requests a file. The first command after a kill may wait 5 s.
