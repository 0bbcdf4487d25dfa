# Skipping the last entry of a run of 0.4.0 forgot its dispute

**Found by:** the operator's tools' tester, a model, as a lead.

**How it showed:** A run had ended with code 4, since a step had two results. That entry was damaged, `recover` skipped it, and `verify` gave 0 on wrong weights.

**Cause:** Before 0.5.0, the ending was the only record of a dispute.

**Fix:** If the lost end of such a log follows a generation that was redoing steps, those steps are unproven until a recheck.

**Test:** `test_the_loss_of_its_ending_proves_nothing` in `tests/frozen/test_undecided.py`.

**Cost:** A sound run in that state needs a recheck too, on another machine.

**Two other leads of that tester are no bugs.** `diff` names `carried_shares` for runs with equal digests if different releases amended their weights: their specs do differ, and it reports specs as well as steps. And a rotten `run.json` can't be rebuilt once its log is lost too. No copy of its bytes is left, `recover` says to take it from a backup, and no load needs it.
