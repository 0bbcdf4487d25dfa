# Problems that were seen, and have no test yet

**Open.** Each is known from an older entry. Nobody has tried to reproduce them since release 0.3.0.

| Problem | Where it is told |
|---|---|
| Links between live hosts timed out five times on real machines, and the last fix is a guess | [late-or-cut](../late-or-cut.md) |
| Three stalls of about a minute | [promise-check](../promise-check.md) |
| A leader's loop stood still for 56 s on a crowded machine | [starvation](../starvation.md) |
| Kills by a cgroup were never tried, since we had no machine on which to make one. Tests send SIGKILL themselves | [schedulers-and-clouds](../schedulers-and-clouds.md) |
| A save's durability on a MinIO with several drives is unproven | [formats](../../docs/reference/formats.md) |

Two [tests that failed once](tests_that_failed_now_and_then.md) have no proven cause.
