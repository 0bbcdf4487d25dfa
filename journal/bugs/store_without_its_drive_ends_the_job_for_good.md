# Two seconds of NoSuchBucket ended a job for good

**Found by:** a model, testing the `connectors` part, with `connectors/store_without_its_drive_ends_the_job_for_good`.

**How it showed:** A MinIO that had started without its drive ended every host with code 2.

**Cause:** That answer was a refusal, and went past the rule that what has worked is retried.

**Fix:** It is final only if no request to the store has ever worked. A host's leader shares what the host knows of the
store, where it had begun afresh.

**Test:** `tests/store/test_passing_faults.py`: `test_only_the_stores_own_word_makes_an_object_missing`, and
`test_a_bucket_that_never_answered_is_refused`.

**Cost:** A mistyped bucket is refused after 3 s.
