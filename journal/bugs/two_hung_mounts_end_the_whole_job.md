# Two hung mounts ended the whole job

**Found by:** a model, testing the `history` part, with `history/two_hung_mounts_end_the_whole_job`.

**How it showed:** All five hosts ended with code 1, though three were enough.

**Cause:** A rank that waits for its mount holds up every host, and bisection assumes that one host is at fault.

**Fix:** An agent whose ranks have been quiet for a third of the watchdog reads the lease. If that hangs too, its
heartbeats say so, and the watchdog leaves those hosts out. Which hosts had loaded couldn't tell, since a load ends in a
collective.

**Test:** `tests/cluster/protocol/test_blame.py`: `test_hosts_whose_store_hangs_are_left_out_at_once`.

**Cost:** A heartbeat has one more field.
