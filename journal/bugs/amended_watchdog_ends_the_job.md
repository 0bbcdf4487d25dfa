# `amend` took a watchdog that no step could meet

**Found by:** a lead of a tester of the fixes to `amend`, a model. It has no script.

**How it showed:** `amend --set cluster.watchdog=0.001` was accepted. The ranks then counted as stuck in every generation, which ended the job.

**Cause:** A setting was checked only against its type's range.

**Fix:** The value must be twice what the log shows the ranks to need for a start, a step, or a step with a held-out pass. Steps go by their median
and starts by the quickest, since a stall is the usual reason to shorten the watchdog. What the log hasn't shown yet, such as a first held-out pass, can still outlast it.

**Test:** `tests/audit/test_amend_and_the_job.py`.

**Cost:** Such an amendment reads about 200 more log entries.
