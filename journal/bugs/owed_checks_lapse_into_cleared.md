# Steps were cleared though a rank still owed their checks

**Found by:** a model that read the journal. It has no script.

**How it showed:** A host had rows in one step and then none. After 1,000 steps, or at once after a restart, its turns
counted again, and that step was cleared with no piece of it checked.

**Cause:** A debt lived only in the rank's memory, and lapsed without a trace.

**Fix:** A lapse is reported with the round, and the log keeps the steps that it leaves as a gap
(`training/spot_checks/debts.py`). After a restart every rank owes for the earlier steps until its host has rows. Never
letting a debt lapse would be simpler, but one slow host could then stop all clearing, and a void would go back without
limit.

**Test:** `tests/training/spot_checks/test_debts.py`.

**Cost:** `steps` entries have a new key, `passed.lapsed`. After a restart, a host that gets no rows at all holds the
clearing back for 1,000 steps, even if it is new.
