# `score` was off by one token for a model that makes its own targets

**Found by** the model tester of models: `score_is_off_by_one_if_the_model_shifts_its_own_targets`.

**How it showed.** It scored a prompt's last token, and not the answer's last.

**Cause.** An item's `mask` is aligned with `targets`, which this model never reads.

**Fix.** Items are refused, and a dataset's rows are scored.

**Test.** `tests/inference/test_scored_items.py`.

**Cost.** None.
