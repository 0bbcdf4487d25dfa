# A backup in an outage gave an amendment another step

**Found by:** the operator's tools' tester, with `backup_in_an_outage_gives_an_amendment_another_step`.

**How it showed:** `amend` and `backup` ran while the job was paused or cut off. The job came back and began the amendment later than the copy did, so the copy resumed to other bits. Release 0.5.0 does the same.

**Cause:** [An earlier fix](backup_just_after_an_amendment_resumes_to_other_bits.md) took a silent job for a dead one, and nothing made that true.

**Fix:** `backup` then repeats the amendment in the run with the next step, as `amend --step` would. No generation can pass that step with the old spec. Ending the generation would have done it too, but would end a paused `reference` without a save.

A reviewer found two regressions in that. With a further amendment for a later step, the entry was illegal, so there it does end the generation. And it wrote into a mirror of a live run, which then parted from that run.

If the run is a copy or can't be written, or an earlier release wrote its last entry, `backup` only warns. A refusal would keep a dead job's run from being saved.

**Test:** `test_a_silent_job_that_comes_back_begins_an_amendment_where_its_backup_does` in `tests/store/test_backup_damage.py`. What is left has an expected failure in `tests/store/test_open_limits.py`.

**Cost:** A job that comes back redoes its unsaved steps.
