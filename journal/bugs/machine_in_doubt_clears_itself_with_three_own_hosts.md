# A machine in doubt clears itself with three hosts of its own

**Found by:** a model, testing the search for older wrong steps, with `voids/machine_in_doubt_clears_itself_with_three_own_hosts`.

**How it showed:** Two machines disagreed. `train --hosts 3` on the bad one, which was wrong on every core, lifted its doubt and committed 300 wrong steps.

**Cause:** `doubt_among` and `lifted_doubts` count hosts. No voided try stands in when both suspects began at the checkpoint.

**Fix:** **Open.** None has been tried yet. A doubt between two machines should need a third machine, in `_require_judges`, and the advice must then say so.

**Test:** `tests/cluster/protocol/test_one_machine.py`: `test_they_do_not_lift_a_doubt_between_two_machines`.
