# An undone amendment of retention went on deleting checkpoints

**Found by:** a model, testing the `history` part, with
`history/undone_amendment_of_retention_goes_on_deleting_checkpoints`.

**How it showed:** After a rewind and `amend --withdraw`, the job kept the amended `keep_every`, and deleted checkpoints
that were to last.

**Cause:** A generation took what its hosts left open from the last one's retention, which had the amended value.

**Fix:** A generation's retention records the run's own values in `unamended`, and the next one starts from those. A
generation of 0.5.0 has no such record, so a run that was amended then needs its own value given once.

**Test:** `tests/audit/test_amend_races.py`: `test_undoing_an_amendment_of_retention_brings_back_the_runs_own`.

**Cost:** One new key in the log.
