# A joiner with a feed's function ended with the hosts that lack it

**Found by:** the last check of the promises, a model, once, in storm 41102.

**How it showed:** The only script was lost, and the other hosts ended with 75 after three tries, which took 3 s. A new host with the script had called at least 4 s before. It ended too, and was told that no host had the function. No step was lost.

**Cause:** A host that called during the last try was a member, but in no plan yet, and the job's end dismissed all members. An earlier test had let the script come before that try. In the simulator, 6 of 24 arrival times, a quarter of a second apart, showed it.

**Fix:** A lack of the function ends no job while a member that has it is still untried.

**Test:** `test_a_script_trains_whenever_it_comes` in `tests/cluster/protocol/test_feed_callers.py`.

**Cost:** None.
