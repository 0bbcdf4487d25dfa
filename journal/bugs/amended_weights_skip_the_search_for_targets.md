# An amendment of weights alone could leave no targets

**Found by:** a lead of a tester of the fixes to `amend`, a model. It has no script.

**How it showed:** The only source with targets was amended to the weight 0. A new run refuses that mixture.

**Cause:** Weights are in the spec, so that path opened no file.

**Fix:** It finds the run's data and makes a new run's search. Where the data can't be found, as a script's can't, the weights are amended as before.

**Test:** `tests/audit/test_amend_and_the_job.py`.

**Cost:** The command opens the data.
