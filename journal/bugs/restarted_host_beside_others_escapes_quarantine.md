# A bad host escaped its quarantine if its machine had other hosts

**Found by:** a lead of a fixer, a model. It has no script.

**How it showed:** In the simulator, a host that couldn't load was started again every few seconds, beside a sound one. It joined 61 generations in five minutes.

**Cause:** A new host took over the last one's record only if it was alone on its machine.

**Fix:** Beside others it does so once three new hosts in a row have failed there, with no first save between them. Doing so after one would
leave out a sound replacement. At first a host that was only killed still looked like preemption, and joined 63 generations. Now being lost before a first save counts as such a failure.

**Test:** `tests/cluster/protocol/test_restarted_hosts.py`.

**Cost:** After such a row, a sound newcomer on that machine waits out the term.
