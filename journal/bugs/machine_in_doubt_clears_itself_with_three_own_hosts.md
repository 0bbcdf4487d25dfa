# A machine in doubt clears itself with three hosts of its own

**Found by:** a model, testing the search for older wrong steps, with `voids/machine_in_doubt_clears_itself_with_three_own_hosts`.

**How it showed:** Two machines disagreed. `train --hosts 3` on the bad one, which was wrong on every core, lifted its doubt and committed 300 wrong steps.

**Cause:** `doubt_among` and `lifted_doubts` count hosts. No voided try stands in when both suspects began at the checkpoint.

**Fix:** A host whose doubt involved another machine trains only where the hosts with ranks are on two machines or more. Two are enough:
every round takes a piece of each machine to the other, so a bad one differs again. A third is needed only to name it.

**Test:** `tests/cluster/protocol/test_one_machine.py`: `test_they_do_not_lift_a_doubt_between_two_machines` and the two after it.

**Cost:** After such a doubt, `train --hosts 3` on one of the two ends with code 4, and `join` waits for another machine. `readmit` lets it train.
