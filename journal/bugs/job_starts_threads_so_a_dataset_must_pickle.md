# Making a job started threads, so its dataset had to pickle

**Found by:** the clients' tester, a model (`job_starts_threads_so_a_dataset_must_pickle`). It was a regression, in no release.

**How it showed:** A script without threads, whose dataset held an open file, was refused.

**Cause:** A job now loads its base's tokenizer, and loading encoded a batch, which starts that library's threads.

**Fix:** Loading encodes single texts.

**Test:** `test_loading_one_starts_no_thread` in `tests/data/test_tokenizer.py`.
