# A decay of 1 made NaN of an infinite weight

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** With AdamW and `lr * weight_decay` of 1 or more, a starting weight of minus infinity was accepted.

**Cause:** The weight is multiplied by `1 - lr * weight_decay`, which is then 0 or negative. The check of infinite weights
knew only SGD and the delay.

**Fix:** It refuses this too, for each parameter's own peak rate and decay. Like the rest of that check, it looks at a new
run, and not at a fork or an amendment.

**Test:** `tests/api/test_infinite_weights.py`.

**Cost:** none.
