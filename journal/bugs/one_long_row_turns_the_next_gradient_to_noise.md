# One long row turned the next step's gradient to noise

**Found by:** a model tester.

**How it showed:** With 4,096 leaves of 8 targets and one row of 8,192, the next step's gradient erred by 144%.

**Cause:** The floor of the next quanta is 32 times the largest term over the cap, and the cap falls with the leaves. Nothing compared the resulting error with the sum.

**Fix:** That step is now [noisy](../judging-sums-by-their-noise.md), and is computed again.

**Test:** `tests/optim/test_noise.py`: `test_so_does_one_outlying_row_among_thousands_of_leaves`.

**Cost:** The step after such a row takes twice as long.
