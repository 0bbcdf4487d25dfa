# `score` took one pair for two texts

**Found by:** a model that tested as a researcher (`researcher/score_takes_one_pair_for_two_texts`).

**How it showed:** The first result was the prompt's likelihood.

**Cause:** A tuple was read as a list of items.

**Fix:** A bare tuple of two is refused, with both ways to write it.

**Test:** `test_a_bare_pair_is_not_taken_for_two_items` in `tests/inference/test_policies.py`.
