# A fleet's host whose uploads failed never ended

**Found by:** a model tester, on real processes.

**How it showed:** The job had no spare host. That one was taken back at once, and failed in every step, so steps took 6 s instead of 1 s.

**Cause:** It came back with no shards, so one step was committed, which cleared its count of failures.

**Fix:** A fleet's host keeps its own count until a commit has its files.

**Test:** `tests/cluster/protocol/fleet/test_uploads.py`: `test_a_needed_host_whose_uploads_always_fail_makes_way_for_a_replacement`.

**Cost:** The job then waits for a replacement, as lockstep does.
