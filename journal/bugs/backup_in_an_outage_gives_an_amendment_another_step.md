# A backup in an outage gave an amendment another step

**Found by:** the operator's tools' tester, with `backup_in_an_outage_gives_an_amendment_another_step`.

**How it showed:** `amend` and `backup` ran while the job was paused or cut off. The job came back and began the amendment later than the copy did, so the copy resumed to other bits. Release 0.5.0 does the same.

**Cause:** [An earlier fix](backup_just_after_an_amendment_resumes_to_other_bits.md) took a silent job for a dead one, and nothing made that true.

**Fix:** `backup` still makes the copy, but ends with code 75 and says why. It passes once the job has gone on, or a rewind to the last step has placed the amendment.

We first had `backup` log the amendment's step in the run. A reviewer found two regressions in that: the entry was illegal beside an amendment for a later step, and it was written into a mirror, which then parted from its run.
Both could be mended, but that took three cases and still left read-only runs with only a warning. So we undid it.

**Test:** `test_a_silent_jobs_amendment_may_still_get_another_step` in `tests/store/test_backup_damage.py`.

**Cost:** Code 75 for a job that has really died in that state, where 0.5.0 gave 0.
