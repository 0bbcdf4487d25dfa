# Frequent losses without a notice can stop all progress

**Open.** It is the rest of K36, from [an hour on real hosts](../an-hour-on-real-hosts.md). [Clean leaves](frequent_clean_leaves_stop_all_progress.md) are fixed.

**How it shows:** Each loss begins the load again, so a job takes no step while losses come sooner than a load ends.

It no longer restarts for ever: [the job ends with code 75](../setbacks.md) after ten such generations and a watchdog.

**Cause:** A step needs all of the state, and each block has one owner. A killed host's blocks can only come from the store.

**Why no rule of the leader's helps:** If hosts are lost faster than the store can give back one host's blocks, some block is always missing. Waiting, or another choice of hosts, doesn't change that. It would take a second copy of the state in memory, which doubles what ZeRO is there to save.

**Not tried:** If losses are slower than that but come in bursts, a load could keep the blocks that it had rebuilt. Each block would need a mark of how far it has gone forward, where a rank now has one. We judged that too large a change for a loss of time.

The same held for a leaver whose state the other hosts have no room for. It now waits for a replacement until its notice's deadline, and hands over to that. If none comes, it leaves that much later than it did. [A review](../reviewing-0.7.0.md) mended that wait, and ran it on real hosts.

**Tests:** `test_losses_that_come_sooner_than_a_load_ends_dont_stop_all_progress`, an expected failure in `tests/cluster/test_open_limits.py`. The leaver's are the last two in `tests/cluster/protocol/test_spot_fleet.py`.
