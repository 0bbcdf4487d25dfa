# A live job trained on a step that it was told to skip

**Found by:** a model that checked the record under faults (`history/accepted_skip_is_trained_on`).

**How it showed:** `amend --set train.skip=[N]` ended with 0, and the amendment began after step N.

**Cause:** The list was checked against the last committed step, and the first step was then left for the job to fix.

**Fix:** The entry has a limit, `by`, and the fold lets no generation commit a later step without it. A fixed first step
would have delayed the amendment's other changes until the skipped one. Taking a step off the list sets no limit: the
job may still skip it, and the log then says so.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** Ranks that have passed the step go back to the last checkpoint. A new key in format 3.
