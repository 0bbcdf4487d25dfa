# Two hung hosts of six ended the job

**Found by:** the tester of `cluster`, a model, with `cluster/two_hung_hosts_of_six_end_the_whole_job.py`.

**How it showed:** Every host ended with code 1, though the stacks named the two.

**Cause:** The bisection assumed one bad host, and didn't use the stacks.

**Fix:** The hosts whose stacks show work are blamed first, as for a crash, however many they are. Without such stacks, the bisection tries the last checkpoint's hosts alone, and three small groups, before it blames the job.

**Test:** `test_the_stacks_show_which_hosts_hang` in `tests/cluster/test_moving.py`, and `test_two_hung_hosts_that_no_stack_shows_are_left_out` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** A hung host that the job can't spare now ends alone, and the rest wait for another. All used to end with 75.
