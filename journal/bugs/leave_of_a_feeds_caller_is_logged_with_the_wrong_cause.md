# The leave of a feed's caller is logged with the wrong cause

**Found by:** a model, reviewing the fixes to feeds and the cluster.

**How it showed:** With `cluster.notice`, the log gave the cause "some hosts were to train only until step N".

The core's tester then found that all hosts could idle through most of the notice (`feeds_caller_with_a_notice_idles_the_job`).

**Cause:** The leader let the caller work on through its notice, like any leaver. But a leaver calls its function no more, so the ranks stopped by themselves.

**Fix:** The caller's leave stops the generation at once.

**Test:** `test_the_callers_leave_is_the_logged_cause_and_waits_for_no_notice`.

**Cost:** After a cloud's notice, which sends no signal, the caller could have worked on.
