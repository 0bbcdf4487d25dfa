# A bad update made NaN weights that no check found

**Found by:** the tester of faults, a model, with `bad_update_makes_nan_weights_that_no_check_finds.py`.

**How it showed:** A host whose AdamW kernel erred in every call committed one step. All later ones were skipped, and the run finished, verified and exported.

**Cause:** Spot checks draw calls as they are made, and no update ever ran again.

**Fix:** Every rank repeats its self-test in a step that is not finite. A host that fails it is barred, and its steps are voided or rechecked. Looking for NaN after each update was dropped: huge finite weights do the same harm, and a sound overflow gives both.

**Test:** `test_a_step_that_is_not_finite_tests_the_kernels_again` in `tests/training/test_not_finite.py`.

**Cost:** 13 ms for each such step. The wrong step is still committed until that void. A core that errs only once passes.
