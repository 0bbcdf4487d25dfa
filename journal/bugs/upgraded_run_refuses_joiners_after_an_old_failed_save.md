# An old release's failed save got joiners refused

**Found by:** a model, testing the `store` part, with `upgraded_run_refuses_joiners_after_an_old_failed_save`.

**How it showed:** After an upgrade, each joining host ended with code 3 until the first new save.

**Cause:** A manifest with no mark and no description was taken for a sign of a lost amendment.

**Fix:** It is none if the log has its step's digest, or has voided that step.

**Test:** `tests/store/test_recovery_choice.py`: `test_a_manifest_that_a_deposed_leader_wrote_late_stops_no_start`.

**Cost:** The stray folder stays.
