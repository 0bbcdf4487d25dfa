# Masked padding ruined a weight's gradient in int8

**Found by:** a model that tested the arithmetic (`arithmetic/masked_padding_ruins_a_weights_gradient_in_int8`).

**How it showed:** Rows padded with -999 put the first layer's gradient 119% off.

**Cause:** A weight's gradient quantizes 128 tokens with one scale, which the padding set.

**Fix:** In a model that masks anything, a layer or attention stays in bfloat16 if it reads a float field with no norm
in between. Zeroing the tokens without a gradient was the other way. It needs all ranks of a TP group to agree on which
those are, and a pass over every layer's input.

**Test:** `tests/graph/test_roles.py`.

**Cost:** Those layers lose int8's speed. Models that read only tokens are as they were.
