# Nothing checked the rounding of the weights at a load

**Found by:** a lead of a tester, a model. It has no script.

**How it showed:** With a fault planted in one lane of that call, a rank wrote a wrong working copy, with no error.

**Cause:** Spot checks draw from a step's calls. The copy's checksum is taken after the rounding, so it vouched for the wrong values.

**Fix:** NumPy rounds about a thousand values of each stretch again. A rank that differs ends as one with corrupted weights does. Like a spot check, that finds a lasting fault and may miss a single wrong value.

**Test:** `tests/zero/test_rounding_at_a_load.py`.

**Cost:** That sample at each load, which we didn't time.
