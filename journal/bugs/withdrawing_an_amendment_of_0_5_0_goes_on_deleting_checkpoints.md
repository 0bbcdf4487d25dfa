# A withdrawal didn't undo a retention that 0.5.0 had followed

**Found by:** the tester of the operator's tools, a model, with `withdrawing_an_amendment_of_0_5_0_goes_on_deleting_checkpoints`.

**How it showed:** Checkpoints at multiples of the run's own `keep_every` were deleted.

**Cause:** 0.5.0 recorded the amended values as the run's own.

**Fix:** Such a withdrawal sets the values of the last generation before the amendment, and lists them among its changes.

**Test:** `tests/audit/test_amend_races.py`: `test_a_withdrawal_undoes_a_retention_that_the_fifth_release_took_for_the_runs_own`.

**Cost:** From then on, only `amend` changes those values.
