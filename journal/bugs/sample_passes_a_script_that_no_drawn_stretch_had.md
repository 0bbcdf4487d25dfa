# `replay --sample` passed a script that none of its stretches had

**Found by:** a model that tested the audits, as a lead with no script.

**How it showed:** The job from before an amendment passed with a sample of only later steps.

**Cause:** What was brought was checked against the whole range, before the draw.

**Fix:** A job or a dataset is checked against the drawn stretches. Files may still be those of any step in the range, since the
auditor can't know the draw, and their fingerprints are compared.

At first a parent's config gave code 4 if the draw missed the parent (`store/sample_accuses_a_fork_for_its_parents_config`). That is now a refusal too.

**Test:** `tests/audit/test_nothing_compared.py`.

**Cost:** Such a sample is refused with code 2.
