# A fleet named no row for NaN in the data

**Found by:** a model tester.

**How it showed:** One row had NaN in a float field. Lockstep ended the job and named that row. The fleet's step named none, and logged an unexplained try by its machines.

**Cause:** A fleet's leader decides a step from its totals alone, and reads no rows.

**Fix:** The rank that computes a leaf with such a value calls `bad_data`, as lockstep and the reference do, and sends the text with the leaf's result. The leader uses the first such text only if the step is not finite, since a model may mask the value out.
The leader could have read the rows itself. But it would have had to wait for that in the background before it could log the failure, and a stop meanwhile would have lost the evidence.

**Test:** `tests/fleet/compute/test_bad_data.py`.

**Cost:** Each leaf's float fields are scanned once, and a leaf that holds NaN or an infinity reads its rows again. That was not timed. Tokens cost nothing.
