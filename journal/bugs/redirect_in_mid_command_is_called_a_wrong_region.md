# A redirect in mid-command was called a wrong region

**Found by:** a model tester of the operator's tools, as a lead with no script.

**How it showed:** A gateway's 302 gave `prune` code 2, not 75.

**Cause:** A rejection is final if no request of its kind has worked, and no deletion had. But a region is wrong for all kinds or for none.

**Fix:** Like a missing bucket, it is final only if no request at all has worked.

**Test:** `tests/store/test_rejections.py`: `test_a_redirect_is_no_wrong_region_once_any_request_has_worked`.

**Cost:** None.
