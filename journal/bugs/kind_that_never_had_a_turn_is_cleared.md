# A resize cleared the steps of a kind that had had no turn

**Found by:** a model that tried the fixes of the spot checks, with `kind_that_never_had_a_turn_is_cleared`.

**How it showed:** A core spoiled a kernel that only TP 2 calls. That layout lasted 3 steps, or 30 after steps with no checks. Sweeps under TP 1 then cleared the wrong steps.

**Cause:** Kinds reached the log only with a round, from a generation's fifth step on. And one that had had no turn was taken for one that the sweeps had left behind.

**Fix:** A generation's first step logs its kinds. One with no turn stays due until it lapses, which gives it turns at that step.

**Test:** `tests/training/spot_checks/test_absent_kinds.py`: `test_nor_are_those_that_never_had_a_turn`.
