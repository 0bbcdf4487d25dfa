# A readmitted machine erred again, and nothing rechecked it

**Found by:** a reading of the known limits (K11).

**How it showed:** After `readmit`, a machine spoiled the very step that had been disputed, and the run passed.

**Cause:** `readmit` ended the doubt, though only a redo had been able to see the fault.

**Fix:** Such a machine is on probation until 20 more of its steps have proved right.

**Wrong guess:** Probation for every readmitted machine. Spot checks and self-tests see their own faults again, and it left ordinary stopped runs unproven.

**Limit:** A machine that errs again after that is like one with no evidence against it. Any finite number of right steps leaves that.

**Second fix:** One that trained a proven run alone was trusted, until a model reviewer objected. That exception is deleted.

**Cost:** All that such a machine trains alone is unproven until another has rechecked it, which takes as long again. Twenty steps beside another machine avoid that.

**Test:** `test_a_machine_that_only_a_redo_caught_is_rechecked_after_a_readmit` and `test_nor_do_its_new_steps_pass_with_the_old_ones` in `tests/audit/test_lasting_verdicts.py`.
