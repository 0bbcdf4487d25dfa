# What the log says of a difference before a third host has settled it

A spot check's difference used to reach the leader only with the third host's result. A model tester stalled that host and stopped the job, and `verify` passed wrong steps in each of three runs.
So the difference has to be durable first. But at that moment nobody knows which of the two hosts is wrong, and the usual inquiry ends well a moment later.

| Option | Why not, or why |
|---|---|
| Void at once, with both hosts as suspects | A void ends the fleet, and so the inquiry. No machine would ever be barred by a spot check. |
| Log a dispute at once | That accuses the sound host for good. Its steps in any parent would become unproven, and it would test every frame that it adds. |
| Keep it only on the hosts' disks and in their pongs | Spot hosts vanish together, with their disks. `verify` on another machine would pass. |
| Log only that the steps of both are unproven | Chosen. It accuses nobody, and needs no new entry or key. |

I built only the last, and judged the others by reading.

The suspicion ends as any does. A bar of one host explains it, and otherwise rechecks prove the steps.
If no host that holds the difference still has its processes, the leader logs it as a finding that names nobody. That never ends the job, since a third host was there to be asked.

A leader keeps what it has heard until the log answers for it, since a host may be lost while the log is busy. Whether the log answers is decided by machines and generations. It was decided by the step, which differs from pair to pair in a fleet.

What can still be lost is a difference whose hosts and leader all vanish, with their disks, before one write to the log has landed.

The simulator strikes with five faults at ten moments of an inquiry, and runs 100 random schedules with inquiries of up to 4 s. Nothing is added to a step that has no difference.

## Results that only matter beside a second one

A step that is not finite, or a load that misses its digest, accuses nobody by itself: the recipe or the increment may be the cause. It becomes evidence when the next try differs, and that try may have another leader.

| Option, for a missed load | Why not, or why |
|---|---|
| Put its machines in doubt at once | A damaged increment would then keep a job on one machine from training. |
| Have hosts repeat it in their pongs after the next generation has begun | In a fleet only the leader knows of it, and spot hosts vanish. |
| Log it, and compare each later load with the log | Chosen. It needs the key `missed_loads`, and replaces the leader's memory. |

I built only the last. A new leader also logs a step that its hosts found not finite. That had been left out for fear of stale reports, and three rules keep those away. The try has the spec with which its generation began. It is dropped if the log has a void or a doubt from that generation. And a jury's steps past a disputed one don't count.

A recheck's difference is logged as soon as it is seen, even while the jury runs on for its spot checks. An earlier try at that was undone, because one schedule of the search then voided sound steps. [A vote of three](a-vote-of-three.md) has the cause.

Only a fleet's leader sees a leaf with two results, a missed digest or a total that is not finite, and a commit may be holding up the log just then. A model developer saw a leaf's evidence die with its leader in that way. So the leader tells all hosts at once, and they repeat it to the next leader.

One write's time remains for a redone or rechecked step that differs. If the leader is lost before that write lands, its jury is not put in doubt. The step is computed again.
