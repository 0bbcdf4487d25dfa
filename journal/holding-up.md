# Which host holds up the job

## The problem

Model testers gave one host a slow link, a lossy link, a frozen disk or a slow path to the store. Each time the whole job took that host's pace, or dropped its sound hosts instead. A slow store had three of four hosts dropped.
Several detectors each timed one kind of wait, from a moment of its own, and most judged only once a step had ended. A host that held up the step thus held up its own verdict.

## What we chose

**One measure.** `Debts` adds up the seconds for which the job waits for each host, while it waits. Other time repays a quarter as fast, so only a host that holds up over a fifth of all time ever reaches the limit.
The fleet's table, lockstep's uploads, lockstep's links and a leader's path to the store each say only who is awaited now. `holdups.leave_out` is the one function that puts such hosts in quarantine.

**A host is set against those that had the same to do.** An heir is compared with heirs, and a sender with senders. To compare with all hosts was simpler, but after a loss a few heirs are always the only ones at work.
For the same reason, an heir that rebuilds is not charged for the frames that it has to catch up on, and a rebuild counts only while it makes no move.

**A link has two ends.** Frames that most owners lack are their sender's fault, and any others those owners'. If most of the leader's own links have been failing, it takes the place of whichever host was to go.

## What we tried

All times are from real processes on four shared cores, and each is one run.

| Rule | Result |
|---|---|
| A link may be late by a quarter of a step's passes, like an update | It dropped the owner in an existing simulated test, whose link takes twice as long as the passes. A link now gets twice the passes. |
| Charge a slow link only for frames, and never during a hand-over | At 3 Mbit/s the host stayed for 140 s in one run, and the job was well after 118 s in another. Much of each step went into shards that the slow host was handing over. |
| A hand-over counts for an end that is in debt already, and an awaited host repays nothing | The job was well after 58 s. **Kept.** |
| In lockstep, count a link from its second resend in a row, up to 30 s, anew in each generation | The lossy leader was gone after 101 s. |
| Count every resend, up to 22.5 s, across generations | 37 s. But a cut of 15 s, which is to be waited for, left a debt of 24 s, since TCP doubles its waits. The limit is now 2.25 time-outs. **Kept.** |
| Let a fleet's leader step down at once for slow commits | Not built. A large commit is slow for every leader, so none would finish it. Renewals of the lease have one size. |

I had expected the slow link's time to go into frames, and a trace of the table showed that about half did.

Crowded cores were the main worry. We logged every debt in 63 tests of real fleets, with about ten busy programs on four cores. The largest was 1 s, against a limit of 15.
In 68 tests of lockstep's faults it was 5 s, apart from that cut. Resends can't come from a starved process, since its kernel still answers, and links within one machine are not counted.

## Whose is a stalled upload?

CI then failed a test in which MinIO is down for 24 s. The outage had begun between two hosts' uploads, and lockstep charged all of it to the later one. A fleet held back its verdicts during an outage, but its debts grew all the same. And a tester's store, which stalled 1.5% of all uploads for 12 s, cost a sound host its place whenever one was hit twice in a row.

| Rule | Result |
|---|---|
| Clear all debts at an outage | Not built. A leader with a slow path sees a moment's outage at each renewal, until a member has tried the store. That would clear a bad host's debt again and again. |
| Charge nobody during an outage, and for twice its length afterwards | **Kept.** The bound is two time-outs, for which a swallowed upload hangs. |
| Raise the limit | Not built. Every hung host would stay longer, and three stalls would pass it. |
| Don't count a host's longest wait that has ended | **Kept.** It covers two stalls in a row, and a host that hangs goes as soon as before. One that is late in every step gets about one step more. |
| Set a host's waits of the last ten minutes against the usual host's | **Kept.** It covers longer runs of stalls in a store that stalls often. |

I expected those rules to keep every host under random stalls. In six simulated jobs of four hosts, with a fifth of 40 uploads each stalled for 12 s, two still lost a host for a term. In the first, it was hit five times in a row near the start. Nothing tells that from a slow host.

## What remains

- One stall that outlasts the limit, while the store answers all other requests, looks like a hung host. That host is left out for a term.
- Lockstep still judges slow cores, and links that are slow but lose nothing, at a step's end, in `stragglers.py`. That needs each step's rows.
- The watchdog, a host's own check of a hung pass, and the leader's check of a host that computes no leaf are still separate. They are for hosts that hold up nobody, or for when all stand still.
- A lone heir has nobody to be compared with, so only its own 30 s for a disk, or the watchdog, ends its wait.
- A wait for a spot check's judge is charged to nobody.
