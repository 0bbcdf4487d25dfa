# A job that ended in doubt left its steps listed as cleared

**Found by:** a fixer, a model, in a review. It has no script.

**How it showed:** In the simulator a cleared step had two results, and the job ended with code 4. The log still counted every step as cleared.

**Cause:** Only a void recorded the difference, and such an end voids nothing.

**Fix:** The `ended` entry names the step that `differed`, and the fold treats it as it does a void's.

**Test:** `tests/cluster/protocol/test_search.py`, and the stored run `tests/frozen/undecided`.

**Cost:** A new key. The steps stay listed as not cleared even if the second try was the wrong one.
