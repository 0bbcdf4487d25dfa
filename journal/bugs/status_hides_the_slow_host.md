# `status` didn't name a host that was too slow for any rows

**Found by** a review of release 0.3.0, by a model: `earlier/status_hides_the_slow_host`.

**How it showed.** Once balancing had taken all its rows, the host had no speed, and so wasn't slow.

**Cause.** Speed is rows a second, of which it had none.

**Fix.** A host that had rows in its generation's first step, and gets none now, is slow. Calling every host without rows slow was rejected, since a small batch leaves sound ones idle.

**Test.** `tests/audit/test_true_reports.py`: `test_a_host_that_no_longer_gets_rows_is_slow`.

**Cost.** None.
