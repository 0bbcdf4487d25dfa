# A joiner with a little less memory stopped the job

**Found by:** the tester of `cluster`, a model, with `cluster/joiner_with_a_little_less_memory_stops_the_job.py`.

**How it showed:** All three hosts waited for more.

**Cause:** A host was dropped for its memory only under 80% of the median.

**Fix:** The leader finds a layout with any joiner before it stops the job. Lineups also go without the smallest hosts, and with only those of the last checkpoint.

**Test:** `test_a_joiner_with_which_the_job_doesnt_fit_never_stops_it` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** One more search for a layout for each join, while the job trains on.
