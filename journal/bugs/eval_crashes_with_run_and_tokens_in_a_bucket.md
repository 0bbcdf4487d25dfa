# `eval` crashed or hung with the run and its tokens in buckets

**Found by:** a model that tested the connectors (`connectors/eval_crashes_with_run_and_tokens_in_a_bucket`).

**How it showed:** `samebits eval s3://...` died of SIGSEGV or never ended.

**Cause:** The process that forks the ranks read the weights from the bucket first. That starts the client library's
runtime, which is one for the whole process, and which the ranks got without its threads.

**Fix:** A short-lived child reads the weights and sends them back (`inference/weights.py`), whatever their source.
Loading into shared memory would have spared the copy, but that gets no huge pages.

**Test:** `tests/inference/test_buckets.py`.

**Cost:** One more copy of the weights at each call that starts ranks. Medians and ranges of three runs, alternated with
0.3.0's, on 32 idle AMD EPYC vCPUs: `generate` of one token from a Llama of 210M parameters in fp32, on four ranks, took
1.31 s (1.05 to 1.32) against 1.07 (1.00 to 1.09).
