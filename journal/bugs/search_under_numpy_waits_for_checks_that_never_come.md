# Under NumPy, a search waited for spot checks that never came

**Found by:** a tester of the fixes to voids, a model (`voids/search_under_numpy_waits_for_checks_that_never_come`).

**How it showed:** After a void, a job with `layout.isa = "numpy"` whose redo differed computed on and committed nothing.

**Cause:** The second try waited to be cleared, but NumPy's kernels give no pieces.

**Fix:** Such a generation counts as one with no spot checks in the search.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** none.
