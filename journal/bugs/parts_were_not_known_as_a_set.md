# A run trained on three parts of four, or on parts of two wholes

**Found by:** two model testers.

**How it showed:** A missing part, the parts of an abandoned division, or a part made after new texts had come, all trained with code 0. The printed pattern for `web` also matched `web-edu`.

**Cause:** A part recorded nothing, and no code read its name.

**Fix:** The header has the part's number, the count, and a hash of the inputs' names and sizes and of the options. New data must be whole sets. Which parts are absent is noted when the files are opened, since one may arrive during hours of hashing. The pattern has five question marks.

**Test:** `tests/data/test_parts.py`.

**Cost:** After one input is mended, every part must be made again. Names alone would spare that, but can't tell an old part from one of a corpus that was replaced under the same names. A config with the earlier pattern keeps matching both corpora.
