# A weight that was amended and amended back changed later rows

**Found by:** a model that tested the operator's tools (`operator/amending_weights_back_changes_the_rows`).

**How it showed:** With no step in between, the run then had other batches than an untouched one.

**Cause:** The second amendment was placed in the data after the first, which began a new phase of the mixture.

**Fix:** An entry with `kept` is placed after the last spec that had steps. Earlier entries are placed as they were.

**Test:** `tests/audit/test_amend_checks.py`, and the frozen run `amended_runs/twice`.

**Cost:** None.
