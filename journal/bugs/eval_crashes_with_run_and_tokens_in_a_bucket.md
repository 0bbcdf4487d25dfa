# `eval` crashed or hung with the run and its tokens in buckets

**Found by:** a model that tested the connectors (`connectors/eval_crashes_with_run_and_tokens_in_a_bucket`).

**How it showed:** `samebits eval s3://...` died of SIGSEGV or never ended.

**Cause:** The process that forks the ranks read the weights from the bucket first. That starts the client library's
runtime, which is one for the whole process, and which the ranks got without its threads.

**Fix:** A short-lived child reads the weights and sends them back (`inference/weights.py`), whatever their source.
Loading into shared memory would have spared the copy, but that gets no huge pages.

**Test:** `tests/inference/test_buckets.py`.

**Cost:** Not yet measured.
