# Problems that were seen, and have no test yet

**Open.** Each is known from an older entry. [Some were tried again](../leads_that_held/cluster.md), and didn't show.

| Problem | Where it is told |
|---|---|
| Links between live hosts timed out five times on real machines, and the last fix is a guess | [late-or-cut](../late-or-cut.md) |
| A `rewind` had not got the lease after a minute. Two other such stalls fit [a bug that is fixed](starting_host_waits_a_minute_for_one_request.md) | [retention-and-readers](../retention-and-readers.md) |
| A tester once waited a minute in vain for a save on MinIO. In 38 later starts, each after a kill or a SIGTERM, one came within 4.3 s | here |
| A leader's loop stood still for 56 s on a crowded machine | [starvation](../starvation.md) |
| Kills by a cgroup were never tried, since we had no machine on which to make one. Tests send SIGKILL themselves | [schedulers-and-clouds](../schedulers-and-clouds.md) |

An overflow [test that failed once](tests_that_failed_now_and_then.md) has no known cause.

K46, the links' time-outs, was tried once more. Four hosts of two ranks trained for 100 s on crowded cores, across two network namespaces with BBR and a queue that dropped 80,000 packets for 126,000 sent. No link timed out. That kernel had no `netem`, so delays weren't tried.

K47 is the three stalls. The `rewind` was tried 12 more times, through a proxy that added 100 ms, on a job of two hosts that shared four cores with eight busy loops. Each worked, in 23 to 41 s for the whole command. The leader's stall didn't show [with up to 256 ranks](../starvation.md#what-is-left), and wasn't tried again with 1,024.

With no cause known, neither K46 nor K47 can have an expected failure.
