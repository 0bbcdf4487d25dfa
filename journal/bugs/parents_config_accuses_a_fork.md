# A parent's config accused its fork

**Found by:** a model tester of the audits, as a lead with no script.

**How it showed:** `replay --config` of a fork's own steps gave code 4, not 2, for the config of its parent.

**Cause:** Only the fork's own specs counted as those of other steps.

**Fix:** So does the spec that it was forked from, whose hash its first entry has.

**Test:** `tests/audit/test_brought.py`: `test_a_parents_config_accuses_no_fork`.

**Cost:** None.
