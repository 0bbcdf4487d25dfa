# A compiled module ended in a traceback

**Found by:** a model that tested models (`models/compiled_module_ends_in_a_traceback`).

**How it showed:** `KeyError: 'training'` before the first step.

**Cause:** The check read each part's mode from its attributes, and a compiled module passes those on to the one inside.

**Fix:** The check calls `eval()`, and compiled modules run eagerly during an import.

**Test:** `test_a_compiled_module_trains_as_the_plain_one` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
