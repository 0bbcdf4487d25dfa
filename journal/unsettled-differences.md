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

A recheck's difference still waits for the roll call. Logging it sooner was tried and undone: in one schedule of the search, three bad machines that erred alike then won the vote on a sound step. That change only moved the timing, so three such machines can still do that. The schedule was the search's seed 20047, and `test_three_machines_that_err_alike_void_no_sound_step` expects that failure. If the leader is lost during the roll call, the steps stay unproven and are rechecked again, but the evidence against that jury is lost.
