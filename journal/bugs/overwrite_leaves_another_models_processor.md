# `--overwrite` left another model's processor

**Found by:** the clients' tester, a model, by reading.

**How it showed:** An export without a processor kept the earlier model's `preprocessor_config.json`, by which transformers would prepare its images.

**Cause:** Processors weren't among the files of a model.

**Fix:** They go too, and the note names them. One beside an export of the same run stays, since `export` tells users to put it there.

**Review:** It went beside the same run's export of step 0 (`overwrite_removes_the_same_runs_processor`), and now stays. Knowing the run by its path kept that of an earlier run in the same place, so only the spec counts.

**Test:** `test_overwrite_removes_only_another_models_processor` in `tests/exporting/test_overwriting.py`.
