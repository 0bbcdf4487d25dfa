# Step 0 ignored an amended seed

**Found by:** a model that tested the operator's tools (`operator/step_zero_ignores_an_amended_seed`).

**How it showed:** After a rewind to 0 and a new seed, `export --step 0` gave weights that no step had used.

**Cause:** Step 0 took the run's first spec.

**Fix:** It takes the spec of step 1, in `export`, `eval`, `generate` and `state_dict`.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** None.
