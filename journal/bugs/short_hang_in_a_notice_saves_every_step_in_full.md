# A short hang during a notice made every later save a full one

**Found by:** the core's tester, a model, with `short_hang_in_a_notice_saves_every_step_in_full.py`.

**How it showed:** 82 full saves in 82 steps. It now makes 9 in 114.

**Cause:** No increment can be built on the save that rescues a hung step's predecessor. The leader went on believing that of every later save.

**Fix:** Any full save of a later step mends the chain.

**Test:** `test_a_hang_that_passes_during_a_notice_costs_only_a_few_full_saves` in `tests/cluster/protocol/test_spot_fleet.py`.

**Cost:** none.
