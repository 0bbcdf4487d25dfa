# A short pause cost a fleet's host all its work

**Found by:** a model's design review, and then a model tester on real processes.

**How it showed:** A pause of 5 s ended a host's processes, in a job whose step took 30 s.

**Cause:** The fleet priced a loss at zero, so its limit of silence was 3 s for any model.

**Fix:** A loss is priced at the host's passes of both open steps. So the limit is one step's passes, between 3 s and the time-out. Until a leaf has ended, it is the time-out.

**Test:** `tests/cluster/protocol/fleet/test_stays.py`: `test_a_pause_that_is_far_shorter_than_a_leaf_ends_no_process`.

**Cost:** With long steps, a host or a leader that is really gone in silence is given up after as much as the time-out, 15 s by default, and not 3 s.
