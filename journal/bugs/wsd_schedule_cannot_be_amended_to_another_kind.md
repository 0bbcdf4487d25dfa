# A `wsd` or `piecewise` schedule couldn't be amended to another kind

**Found by** a model tester of the audits: `wsd_schedule_cannot_be_amended_to_another_kind`.

**How it showed.** `amend` refused it, for a key that couldn't be unset.

**Cause.** The old kind's `decay` or `points` were kept.

**Fix.** Another kind drops them.

**Test.** `tests/audit/test_amended_schedules.py`.

**Cost.** None.
