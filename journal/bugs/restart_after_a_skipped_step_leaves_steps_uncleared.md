# A restart after a skipped step left sound steps listed as not cleared

**Found by:** a model that tried the fixes of the spot checks, with `restart_after_a_skipped_step_leaves_steps_uncleared`.

**How it showed:** In bfloat16, a plain restart some time after a skipped step listed about 10 steps as not cleared for good.

**Cause:** A regression, never released. Only a skipped step computes `convert (update)`, so the next generation took it for a kind that its layout had dropped.

**Fix:** A skipped step adds no kind of the update to the sweeps. Its turns never counted in such a step anyway.

**Test:** `tests/training/spot_checks/test_absent_kinds.py`: `test_a_kind_that_only_a_skipped_step_computes_leaves_no_gap_at_a_restart`.
