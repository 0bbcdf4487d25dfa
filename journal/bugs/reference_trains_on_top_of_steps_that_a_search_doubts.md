# `reference` ends a search for older wrong steps

**Found by:** a model, testing the search for older wrong steps, with `voids/reference_trains_on_top_of_steps_that_a_search_doubts`.

**How it showed:** After a void, `reference` on another machine trained on top of about 170 wrong steps and exited with 0. They stayed listed as not cleared.

**Cause:** Only a leader compares the next step with its voided try.

**Fix:** The reference compares it too, under the try's own spec if that was amended since. If it differs, the reference ends with code 4, as a lone host does.

**Test:** `tests/cluster/test_reference_search.py`. It replaces an expected failure that asked for a refusal without any comparison, which would have turned away sound runs too.

**Cost:** One more step and load when a void has landed on a checkpoint. If that step was amended, the state is briefly in memory twice.
