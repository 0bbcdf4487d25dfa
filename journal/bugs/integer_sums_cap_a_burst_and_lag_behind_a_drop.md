# Integer sums cap a burst, and lag behind a drop

**How it showed:** A gradient that grew 10^8 times was applied with an error of 79%. After a drop of 10^5 times, eleven steps in a row erred by 100% or more.

**Cause:** Quanta were set before a step's terms were known, so each guard against one error made the other worse.

**Fix:** A step that saturates, or whose whole gradient is under its quanta, is computed again, and quanta fall at once. [The design](../uncapped-sums.md) has the numbers.

**Test:** `tests/optim/test_unbiased_sums.py` and `tests/training/test_second_tries.py`.
