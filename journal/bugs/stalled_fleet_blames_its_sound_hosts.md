# A stalled fleet named its sound hosts

**Found by:** a model tester, on real processes.

**How it showed:** `status` listed every host among those that held up the rest, as a rank that it didn't have.

**Cause:** Each host process has a thread that idles in a call into C, which the report took for work.

**Fix:** That wait has a name which the report knows. A fleet's report speaks of processes, since the last on each host is no rank.

**Test:** `tests/fleet/compute/test_reads.py`: `test_a_pass_that_gives_no_frame_is_seen_to_move` also looks at the idle host's stacks.

**Cost:** None.
