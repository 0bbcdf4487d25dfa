# A notice cost several steps when uploads were slow

**Found by:** the tester of `history`, a model, with `history/short_grace_period_costs_several_steps.py`. It is K59.

**How it showed:** With saved sums and uploads of 20 s, a kill after the notice lost 3 to 9 committed steps.

**Cause:** Only the log bounded how far ranks ran ahead, and not the saves.

**Fix:** A step that took a second, or that fills an increment, waits before its update until the increment before is committed. An increment is full after 5 s, where it was 60.

**Test:** `test_no_slow_step_is_committed_while_the_one_before_is_unsaved` in `tests/cluster/test_moving.py`.

**Cost:** A store that takes longer over an increment than the ranks over a step now sets the pace. Steps of under a second still share increments, so a fault can cost about 10 s of them.
