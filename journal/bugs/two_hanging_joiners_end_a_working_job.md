# Two hanging joiners ended a working job

**Found by:** the tester of `cluster`, a model, with `cluster/two_hanging_joiners_end_a_working_job.py`.

**How it showed:** Every host ended with code 1.

**Cause:** The bisection assumed one bad host, and blamed the job when none was common to all hangs.

**Fix:** The hosts whose stacks show work are blamed first, as for a crash, however many they are. Without such stacks, the bisection tries the last checkpoint's hosts alone, and three small groups, before it blames the job.

**Test:** `test_hanging_joiners_cant_end_a_working_job` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** A hang that is the job's own takes up to three more watchdogs to end it.
