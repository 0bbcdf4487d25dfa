# An amended batch kept the old number in `forward`

**Found by:** a model that tested the operator's tools (`operator/amended_batch_keeps_the_old_number_in_forward`).

**How it showed:** A model that divided by `x.shape[0]` went on dividing by the old batch.

**Cause:** The number is a constant of the stored graph.

**Fix:** As for [a summed loss](amended_batch_rescales_a_summed_loss.md): it is refused, with the advice to fork. A
stored amendment keeps its graph.

**Test:** `tests/audit/test_amend_checks.py`, and the frozen run `amended_runs/summed`.

**Cost:** As there.
