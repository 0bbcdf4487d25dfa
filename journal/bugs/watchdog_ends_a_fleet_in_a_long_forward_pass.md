# The watchdog ended a fleet in a long forward pass

**Found by:** a model tester, on real processes.

**How it showed:** With a watchdog of 3 s and a forward pass of over 5 s, three generations were called stuck, and every host ended with code 75 before step 1. Lockstep trained the same job.

**Cause:** A fleet's passes counted a move only with a frame or a result. A forward pass, a held-out leaf and a leaf inside a parcel give neither for long.

**Fix:** Ranks already count their reads of parameters in shared memory, and held-out passes now do so too. The host process takes any change in those counts for a move.

**Test:** `tests/fleet/compute/test_reads.py`: `test_a_pass_that_gives_no_frame_is_seen_to_move`.

**Cost:** One sum over those counts for each report. It was not timed.
