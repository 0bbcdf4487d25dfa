# An export missed a very small edit

**Found by:** a model that read the documents (K20).

**How it showed:** An edit that moved the logits by under 0.1% of the largest went out as the stock class. So did a rotary frequency that matters only on longer rows.

**Cause:** The comparison of rows must allow for rounding. SmolLM2-135M differs from transformers by up to 4e-5 through rounding alone, so a lower tolerance only moves the limit.

**Fix:** The export imports the stock class too, and compares the numbers in the two graphs up to the logits. It can't ask for equal graphs, since adapters, wrappers and harmless patches change them. So it refuses only if both have the same kinds of operations, and the trained one has a number that nothing can make up for.

38 families were each tried as they are, and in bfloat16 with eager attention and adapters, with and without a mask. One was refused wrongly, since an import had changed the last bits of frequencies in 16 bits. That is mended.

**Open:** The rows alone decide if the kinds of operations differ, as they mostly do for eager attention with a mask, or if the edit has several factors or a table. Whether two such programs are one function can't be read from their numbers.

**Test:** `tests/exporting/test_settings.py`, and an expected failure in `tests/models/pytorch/test_open_faults.py`.

**Cost:** One more capture for each export: 0.4 to 2.2 s for those models of one or two layers, on busy cores.
