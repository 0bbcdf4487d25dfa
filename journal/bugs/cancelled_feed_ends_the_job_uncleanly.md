# A feed that raised `CancelledError` ended its job uncleanly

**Found by:** the clients' tester, a model, as a lead with no script.

**How it showed:** An error in step 5 left one committed step.

**Cause:** Only an `Exception` or `SystemExit` counted as the function's failure. Any other left the launcher's loop, which killed the agents.

**Fix:** All count, but for Ctrl-C and the job's own interruption.

**Test:** The case "is cancelled" of `test_a_bad_call_commits_nothing_and_a_mended_function_goes_on`, in `tests/api/test_feed.py`.

**Cost:** none.
