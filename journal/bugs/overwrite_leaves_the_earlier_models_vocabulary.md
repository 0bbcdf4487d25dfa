# `--overwrite` left an earlier vocabulary

**Found by:** a model that tested models (`models/overwrite_leaves_the_earlier_models_vocabulary`).

**How it showed:** `AutoTokenizer` took an earlier BERT's `vocab.txt`.

**Cause:** The list of a model's files had only those that samebits writes.

**Fix:** It has the vocabularies of transformers' other tokenizers too.

**Test:** `test_no_vocabulary_of_the_earlier_model_is_left` in `tests/exporting/test_overwriting.py`.
