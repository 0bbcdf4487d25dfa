# A run of 0.3.0 or earlier doesn't notice other rows under a stated fingerprint

**Found by** the model that fixed [the same for new runs](row_0_is_read_with_the_scripts_threads.md).

**How it showed.** Such a run resumes in silence with a class whose rows have changed, as a mean does with the count of threads. `replay` shows it.

**Cause.** The run recorded nothing of its rows but the stated fingerprint and the results of its steps.

**Fix.** **Open.** No code was tried. A hash that this release records at its first start can't show a change before it, and if those rows were the wrong ones, it would refuse the right ones for good.
Only redoing a committed step can tell, which is what `replay` does.

**Test.** `tests/data/test_stated_rows.py`: `test_so_they_are_in_a_run_of_an_earlier_release`, an expected failure.

**Cost.** None.
