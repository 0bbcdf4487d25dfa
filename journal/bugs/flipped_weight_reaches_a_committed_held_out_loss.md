# A weight that flipped during a held-out pass gave a wrong loss, which stayed in the log

**Found by:** a tester of the record under faults, a model (`record/flipped_weight_reaches_a_committed_held_out_loss`).

**How it showed:** The next step found the flip and was redone, with the right digests. But `log` kept the first, wrong held-out loss.

**Cause:** Scoring comes after a step's checks of the weights, and the step was committed before the next one's.

**Fix:** Ranks check the weights after each held-out set, before they report the step. So does the reference.

**Test:** `tests/training/test_flips_while_scoring.py`.

**Cost:** The weights and moments are hashed once more for each held-out set that is scored.
