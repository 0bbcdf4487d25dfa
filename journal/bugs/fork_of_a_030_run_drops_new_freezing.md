# A fork of an import of 0.3.0 drops new freezing

**Found by:** a model that tested the fixes to models (`models/fork_of_a_030_run_drops_new_freezing`).

**How it showed:** The fork's script froze the MLPs of the imported model, and they trained. The only sign was the general
warning that the fork is traced as its parent's release did. The same fork of a new run is refused.

**Cause:** `Job.forking` takes the first trace with the parent's layout. That is 0.3.0's, which ignores freezing
through the imported model.

**Fix:** A fork that only that trace fits is refused, since the parent doesn't record whether its script froze them too.

**Test:** The first of `tests/models/pytorch/test_freezing_across_jobs.py`.

**Cost:** To fork a run whose freezing 0.3.0 ignored, take the freezing out of its script.
