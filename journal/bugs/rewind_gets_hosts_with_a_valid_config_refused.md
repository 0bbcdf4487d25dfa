# After a rewind, hosts with an amended setting were refused

**Found by:** a model that checked the record under faults (`history/rewind_gets_hosts_with_a_valid_config_refused`).

**How it showed:** A replacement with a config that the run had had ended with code 2, until the job had passed the
amendment again.

**Cause:** Only the settings of amendments that were due were exempt from the comparison of hosts.

**Fix:** Every key that any amendment sets is exempt.

**Test:** `tests/cluster/protocol/test_amendment_timing.py`.

**Cost:** None.
