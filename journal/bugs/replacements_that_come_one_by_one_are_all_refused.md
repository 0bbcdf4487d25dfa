# Equal replacements that came one by one were all refused

**Found by:** a model tester.

**How it showed:** A job fitted on three hosts, and lost two. Two equal ones came a few seconds apart. Each was left out for 1,200 s as too small.

**Cause:** A joiner's shape had to hold an even share among the hosts at work and itself.

**Fix:** A joiner gets the largest share that it can hold, down to one shard or a 256th of the state. The table already keeps to each host's capacity.

**Test:** `tests/fleet/test_choose_shape.py`: `test_a_joiner_gets_the_largest_share_that_it_can_hold_however_few_are_left`.

**Cost:** The leader chooses up to ten shapes for such a joiner, in the background, where it chose one.
