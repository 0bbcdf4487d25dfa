# A child's step 0 gave out its parent's unproven weights

**Found by:** a model tester, on real processes.

**How it showed:** `export` refused a parent and its child, but gave the same weights as the child's step 0. A run that began from that step passed `verify`.

**Cause:** Readers returned for step 0 before they asked for the verdict, and `weights_step = 0` counted as no origin.

**Fix:** Step 0 gets the verdict on the run's origins, and is an origin like any other step.

**Test:** `tests/trust/test_starts.py`: the two tests of step 0.

**Cost:** If a run began from another's step 0, and that one is gone, readers now say that they can't tell whether it is proven.
