# One failed self-test acquitted a wrong step's other authors

**Found by:** a model tester of the core, with the script `one_failed_self_test_acquits_the_other_authors_of_a_wrong_step`.

**How it showed:** The machine that had spoiled the step was not suspected, and its earlier wrong step passed.

**Cause:** A failed self-test counted as the explanation, as a bar does, though it may be only a bad install.

**Fix:** Only a bar explains a wrong result.

**Test:** `test_a_failed_self_test_acquits_no_other_author_of_a_wrong_step` in `tests/audit/test_lasting_verdicts.py`.
