# The time to finish ignored a ramp

**Found by:** a model tester.

**How it showed:** During a ramp, `finish` and `hours_left` were 12 to 15 times too short.

**Cause:** The leader multiplied the steps to go by the recent seconds a step. It also counted those steps to the run's first length, whatever amendments had set.

**Fix:** It multiplies the leaves to go, up to the amended length, by the recent seconds a leaf. A step counts as at least one leaf for each replica.

**Test:** `tests/cluster/protocol/test_time_kept.py`: `test_the_time_left_follows_the_ramp_and_the_amended_length`.

**Cost:** None. An amendment of the batch counts only once it has begun.
