# A bad host that was started again escaped its quarantine

**Found by:** a model that read the journal. It has no script.

**How it showed:** In the simulator, a host that couldn't load, or died at once, was started again every few seconds. In
five minutes it joined over 60 generations, and each cost the job a save and two restarts.

**Cause:** Records went by a host's name, which is new at each start. A host that failed to join had no record at all.

**Fix:** The leader takes a new host for the last one on its machine, and a second failed join begins a quarantine.
Keeping records by machine would leave out sound neighbours, so a machine that has other hosts in the job is treated as
before. A new leader doesn't know of hosts that ended before it.

**Test:** `tests/cluster/protocol/test_restarted_hosts.py`.

**Cost:** A repaired machine waits out the rest of its term. So does one whose host was lost three times in 40
time-outs.
