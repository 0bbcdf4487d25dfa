# `reference` ends a search for older wrong steps

**Found by:** a model, testing the search for older wrong steps, with `voids/reference_trains_on_top_of_steps_that_a_search_doubts`.

**How it showed:** After a void, `reference` on another machine trained on top of about 170 wrong steps and exited with 0. They stayed listed as not cleared.

**Cause:** Only a leader compares the next step with its voided try.

**Fix:** **Open.** None has been tried yet. The reference should compare that step too, or refuse.

**Test:** `tests/cluster/protocol/test_one_machine.py`: `test_the_reference_does_not_train_on_while_a_search_is_open`.
