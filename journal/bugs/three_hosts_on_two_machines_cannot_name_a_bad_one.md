# Three hosts on two machines can't name a bad one

**Found by:** a model tester of faults, with the script `three_hosts_on_two_machines_cannot_name_a_bad_one`.

**How it showed:** A bad host that was alone on its machine failed a spot check, and all three hosts ended with code 4. No wrong step was kept.

**Cause:** Two hosts of one machine may share its fault, so they can't outvote another machine. The results alone don't tell this case from its mirror image.

**Fix:** The two ranks that differed redo the piece, which shows a passing fault, and run the self-test, which shows a lasting one. If only one fails, it is named. The self-test was the tester's idea.

**Limit:** A fault that repeats on the piece and passes the self-test still ends the job, since nothing tells it from its mirror image.

**Test:** `test_a_bad_host_that_is_alone_on_one_of_two_machines_is_named` in `tests/training/spot_checks/test_judges.py`, on real ranks. A test in `tests/cluster/protocol/test_juries.py` shows the limit.
That file's bad hosts were meant to err alike, but didn't when ranks started in a new interpreter. Now the fault itself says so.
