# Three leads on spot checks that did not hold

Model testers raised them. None calls an unchecked step cleared.

- **A generation's first step logs no kinds of the update.** That would matter only if some layout had such a kind of its own. Six layouts had the same ones, for each of 13 choices of optimizer, precision, sums and delay.
  `tests/training/spot_checks/test_absent_kinds.py` now guards that.
- **A fork from a step that its parent had not cleared.** The parent listed steps 51 to 60 as not cleared, before and after. Its fork from step 60 listed 61 to 110 as cleared, and no earlier step at all. The guide now says so.
- **Clearing lagged by 60 to 90 steps under faults, with `spot_checks = 1`.** No bound is promised, and a generation's first steps have no checks. Sixty steps in generations of four or six cleared none, and all were listed as not cleared.
  One generation of 40 more steps then cleared up to step 90.
