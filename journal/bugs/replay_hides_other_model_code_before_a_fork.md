# A replay didn't say that other code had trained some steps

**Found by:** a model that tested the operator's tools (`operator/replay_hides_other_model_code_before_a_fork`).

**How it showed:** For a parent with another batch and another activation, it named only the batch.

**Cause:** The list of differences leaves the graph out where a setting may explain it.

**Fix:** Whenever the graphs differ, the notice says that the code is not checked for those steps.

**Test:** `tests/audit/test_nothing_compared.py`.

**Cost:** None.
