# Problems that were seen, and have no test yet

**Open.** Each is known from an older entry. Nobody has tried to reproduce them since release 0.3.0.

| Problem | Where it is told |
|---|---|
| Links between live hosts timed out five times on real machines, and the last fix is a guess | [late-or-cut](../late-or-cut.md) |
| Three stalls of about a minute | [promise-check](../promise-check.md) |
| A leader's loop stood still for 56 s on a crowded machine | [starvation](../starvation.md) |
| A host took 1.7 GiB more than `plan`'s first figure, and kills by a cgroup were never tried | [cost-model](../cost-model.md) |
| A save's durability on a MinIO with several drives is unproven | [formats](../../docs/reference/formats.md) |

Two problems of the tests are open too.

- Some fault tests were narrowed after they failed, and the cases aren't back: commits b263842, 7ce473a, 70e84b8, 432c5cc, 89efc69, 2f834ff, 44b248c,
  604bf7d, 8074a17, bd82f43 and 7447902, a restore that races the sweep, and leftover folders.
- An overflow test failed once, and a storm's `forget` round can fail a sound run.
