# A version that failed to be deleted stayed for good

**Found by:** a model that tested the stores, as a lead with no script.

**How it showed:** A bucket with versions answered a delete with 200 and an `InternalError` for one key. The delete was taken as
done.

**Cause:** The reply's list of errors wasn't read. A plain delete, which obstore makes, did report them.

**Fix:** Errors that may pass are retried. A refusal such as `AccessDenied` is still the bucket's last word.

**Test:** `tests/cloud/test_odd_answers.py`.

**Cost:** None.
