# A host in doubt trained with fewer than three hosts at work

**Found by:** a lead of a tester, a model. It has no script.

**How it showed:** In the simulator, two hosts in doubt trained on once a third had come, though the layout gave it no ranks.

**Cause:** The rule counted the hosts that were present. One with no ranks, or in quarantine, checks nothing.

**Fix:** A lineup is passed over if a host in doubt would work with fewer than two others. If none is left, the job waits or ends, with the advice.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** A job too small for three hosts needs `readmit`, or other machines.
