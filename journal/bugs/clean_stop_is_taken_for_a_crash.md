# A clean stop was taken for a crash

**Found by:** a model tester.

**How it showed:** SIGTERM reached the leader a moment before the other hosts. All stopped in order, but the log had no `ended` entry. `status` said `down`, the stop counted as time lost, and an amendment stayed open, so that `backup` refused the run.

**Cause:** Only the leader that had begun the live generation logged a stop. A host that got its signal during an election ended at once.

**Fix:** Any leader logs the stop, once all of the last generation's hosts are leaving or known to have gone. A host that has been in the job waits up to a third of a time-out for a leader, and may take the lease for that. A host that is only silent may be alive, so then nothing is logged.

**Test:** `tests/cluster/protocol/test_staggered_stops.py`.

**Cost:** A host whose leader is silent ends up to 5 s later after its signal.
