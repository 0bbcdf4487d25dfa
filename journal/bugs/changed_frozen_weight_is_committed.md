# A frozen weight that changed in memory reached a committed step

**Found by:** the core's tester, a model, with `changed_frozen_weight_is_committed_with_the_delay.py` and `frozen_weight_is_checked_before_other_ranks_have_read_it.py`. Release 0.5.0 has both.

**How it showed:** A step that had read a flipped bit was committed. The next step's check then said that no committed step held its effects.

**Cause:** With the delay, both working copies share the frozen rows. But only the first listed those from other hosts, so every other step skipped them. And an owner checked its own frozen rows while other ranks of its host were still reading them.

**Fix:** After each step, a rank that answers for frozen rows waits until its host's ranks have all read them, and then checks them.

**Tests:** `test_with_the_delay_every_step_checks_the_frozen_weights` and the next, in `tests/zero/test_all_gather.py`.

**Cost:** With the delay, received frozen rows are hashed in every step, as they are without it. On one host, their check no longer overlaps a slower rank's passes. Neither was timed.
