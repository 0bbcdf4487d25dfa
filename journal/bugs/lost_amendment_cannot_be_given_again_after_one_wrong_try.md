# A lost amendment couldn't be given again after a wrong try

**Found by:** a model that tested the new repairs (`store/lost_amendment_cannot_be_given_again_after_one_wrong_try`). No release
had it.

**How it showed:** After `amend` at a wrong step, `--withdraw` and the right one, `train` gave 3 with the same advice.

**Cause:** A withdrawal is an amendment of its own, and the manifest's hash covers them all.

**Fix:** An amendment that is given to such a log says so in its `reason`. The next one replaces a withdrawal of those, so a wrong try
leaves nothing behind. The advice now names `--withdraw`.

Leaving withdrawals out of the hash would not do: a replay would still look for a checkpoint at the withdrawal's step. A first try
replaced every withdrawal that no step had followed, which would also have dropped one that the run really had.

**Test:** `tests/store/test_after_repairs.py`: `test_a_lost_amendment_can_be_given_again_after_a_wrong_try`, and
`test_a_withdrawal_that_the_run_had_stays_under_a_lost_amendment`.

**Cost:** None.
