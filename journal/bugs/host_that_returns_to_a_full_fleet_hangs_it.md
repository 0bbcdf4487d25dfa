# A host that returned to a full fleet hung it

**Found by:** a model tester.

**How it showed:** A fleet had no memory to spare. One host paused for 4 s, and joined again with new processes. Nothing more was committed for two or three watchdogs.

**Cause:** No shard moves while one fits nowhere, so the host's name kept its tenures. The leader still counted what the old processes had added, and senders took their frames for delivered.

**Fix:** A tenure ends with its host's stay, whether or not the shard has an heir, and hosts are told so at once. A new leader also renews the tenures of each host that has had no earlier table, since the last roster may be older than that host's processes.

**Test:** `tests/cluster/protocol/fleet/test_stays.py`: `test_a_host_that_returns_to_a_full_fleet_gets_the_frames_again`.

**Cost:** None was measured. On real processes, steps went on 3 s after the host was back.
