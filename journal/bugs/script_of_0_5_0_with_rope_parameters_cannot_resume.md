# A script with `rope_parameters` couldn't resume its run of 0.5.0

**Found by:** a model that tested the fixes to imports (`script_of_0_5_0_with_rope_parameters_cannot_resume`).

**How it showed:** It was refused with a flat table for Gemma 3, with a whole table, and with one that had no base.

**Cause:** The merged table is built, or refused, before the run is known.

**Fix:** A whole table replaces the published scaling again. Ignored keys refuse only a new run.

**Open:** Without a base the script now makes another model, which is the fix. It resumes if it states the base that it had, or with `stored_job`.

**Test:** The last three in `tests/models/pytorch/test_accounted_tensors.py`.
