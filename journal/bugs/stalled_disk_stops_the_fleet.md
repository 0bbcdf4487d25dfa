# One stalled disk stopped the whole fleet

**Found by:** a model tester, on real processes.

**How it showed:** A host whose disk had frozen came back from quarantine and got shards. Nothing more was committed for two watchdogs.

**Cause:** `Memory` knew that the disk hung and that memory had no room, but waited for ever. The leader timed owners only from a decision, which needed that heir's state.

**Fix:** After 30 s the host ends its processes with a message that names the disk, and is left out. The leader also charges an heir that stands still while the other heirs are done. See [holding-up.md](../holding-up.md).

**Test:** `tests/fleet/host/test_hung_disk.py`: `test_a_host_that_needs_its_hung_disk_gives_up`. `tests/fleet/table/test_waits.py`: `test_an_heir_that_stands_still_goes_long_before_the_watchdog`.

**Cost:** Each return of that host from quarantine can hold up the fleet for 30 s. A disk that would have answered after a minute now costs its host a restart.
