# A disputed run of 0.3.0 refused the machines that could recheck it

**Found by:** the operator's tools' tester, a model, as a lead.

**How it showed:** The run's dataset class stated a `fingerprint`. Sound machines were refused with code 2 as having other rows, so the run was never rechecked.

**Cause:** Such a run has no sample of rows, so a start computes one step again. That was the wrong step.

**Fix:** A difference at an unproven step refuses nobody. The job's recheck meets it, and treats it as evidence.

**Test:** the last of `tests/data/test_stated_rows.py`.
