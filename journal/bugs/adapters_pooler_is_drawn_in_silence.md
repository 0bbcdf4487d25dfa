# An adapter's lost pooler was drawn in silence

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** PEFT's adapter of a classifier, on a BERT with no pooler, began with a new pooler under its trained last
layer. Only transformers' load report said so.

**Cause:** PEFT doesn't save the pooler that it drew. A classifier's base is allowed to lack one, and the adapter took that
over.

**Fix:** It is listed as missing, as with any starting weights. The values are lost for good, so a refusal could advise
nothing. Our own export holds the pooler, and PEFT gave its logits to 6e-7.

**Test:** `tests/models/test_lost_pooler.py`.

**Cost:** none.
