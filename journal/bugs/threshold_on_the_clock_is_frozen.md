# A threshold on the clock in `forward` is frozen

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** A model that branches once enough time has passed trains its first branch for ever.

**Cause:** Every pass of the trace comes before the threshold, and a clock is no state that a pass changes.

**Fix:** **Open.** Two ways were weighed, and neither was built. Refusing every look at a clock would refuse timing and
rate-limited logging. A pass with a shifted clock would leave false times in the user's state, and `datetime` can't be
shifted.

**Test:** `test_so_is_a_threshold_on_the_clock` in `tests/nn/test_state.py`, which is expected to fail.

**Cost:** none.
