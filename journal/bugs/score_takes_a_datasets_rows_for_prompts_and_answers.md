# `score` took rows for prompts and answers

**Found by:** a model that tested models (`models/score_takes_a_datasets_rows_for_prompts_and_answers`).

**How it showed:** A run's own dataset got wrong numbers.

**Cause:** Only a `Dataset` or a dict counted as a dataset.

**Fix:** So does any object whose items are rows. A plain list of shifted arrays could be either, and is refused.

**Test:** `test_the_rows_of_any_dataset_are_no_prompts_and_answers` in `tests/inference/test_policies.py`.
