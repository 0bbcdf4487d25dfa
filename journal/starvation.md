# False alarms on starved cores

## The problem

A run of 1,024 ranks at TP 16, on 12 vCPUs that a test suite was using too, had five generations that
no fault caused: two leaders were replaced, two generations ended on closed links, and a host that
was blamed for those joined again. Recoveries took up to 41 s.

To reproduce it we ran `python -m benchmarks.scale faults --tp 16 --steps 50` on 12 vCPUs beside 24
busy loops, each in a session of its own. Temporary logging timed the agents' pauses, the lease writes
and the proofs. These are single probes on a shared machine. None reached its first step.

| | Before | Causes 1 and 2 fixed | All fixed |
|---|--:|--:|--:|
| seconds watched, about | 140 | 200 | 300 |
| leaders replaced | 2 | 0 | 1 |
| generations ended by a closed link | 0 | 1 | 0 |
| agents' pauses of over 2 s | 93 | 5 | 13 |
| longest such pause, s | 15.7 | 5.6 | 56.3 |
| slowest lease renewal, s | 22.3 | 9.5 | 6.7 |
| slowest proof, s | 12 | 20 | 46 |
| dialers dropped after they were answered | 0 | 108 | 0 |

## Causes and fixes

**1. Agents had too small a share.** Crowded ranks ran at niceness 5, a third of an agent's weight.
Among 85 of them an agent gets 3.5% of what the job gets of a core, and the leader of 64 hosts needs
5% of a whole one. Niceness now grows with the crowding, so that a core's ranks together weigh about
as much as one process. A fixed 19 would let any other program starve a job of five ranks a core.

**2. A late renewal and one late heartbeat deposed a leader.** A member took a lease that had not
changed for a time-out, provided that it had heard nothing for one second. So when a renewal was slow,
the heartbeats' time-out was in effect 1 s and not 15. A slow store could do that on any cluster. Now
both must be missing for a whole time-out. The simulator had a test with a slow store and one with a
paused leader, and each passed. It takes both at once.

**3. The listener hung up on a peer that thought the link was open.** The dialer sends the proof's
last message, so it is done first. If it got no core for a time-out before that, the listener dropped
it as a stranger, and it took the hang-up for a death. Those that have been answered now get 40
time-outs. The price is that someone who replays a recorded first message can hold a socket that long,
up to the limit of 512 strangers. A fourth message would avoid that, but makes every link wait for a core once
more. We didn't build it. A dialer also tries at least eight times now, as two hang-ups a time-out
apart were enough for it to conclude that the secret was wrong. That one was found by reading.

**4. A short cut looked like a long one.** TCP doubles its wait between retries, so after one at 13 s
the next came at 26 s. Sockets now cap the wait at 1 s, which Linux allows since 6.15. The kernel also
counts its patience from the last packet, which on an idle link could be 5 s before the cut. Probes
now begin sooner, and that time is added. Older kernels still double their waits.

Causes 2 to 4 each have a test that fails on the code from before. The test for 1 checks the niceness.

## Wrong guesses

- Both first suspects were real, but the late renewal was no cause on its own: the fault was in what
  members concluded from it. Nobody had suspected the niceness.
- Fixing 1 made 3 more likely. The agents' gain is the ranks' loss, and proofs got slower.
- With 1,900 threads runnable we blamed waiters for the interpreter's lock, which wake each
  millisecond. A switch interval of 1 s, and `SCHED_BATCH` on top, changed nothing: cold starts on 16
  vCPUs took 6.6, 6.6 and 6.7 s, and 100 core-seconds each time. Neither was kept.
- We meant the 24 loops to leave the job a third of its 12 vCPUs. But Linux shares time between
  sessions first, and the job is one session, so by the scheduler's weights it had 1/25: half a core.
  The test suite starts each launcher in a session of its own, which may be why it hurt so much.

## What is left

In the last probe the leader's loop stood still for 56 s, once, while other agents ran. Replacing it
was right, but we don't know why it stalled. It may have waited for a kernel lock that a starved rank
held, in which case the lower priority makes such stalls longer.

We tried to reproduce it at the same crowding, beside 24 busy loops, and sampled each agent's state 20
times a second: 96 ranks on one core for 150 s, and 256 on three for 140 s. No agent was away from its
poll for over 1.5 s, and none of the longest spells was mainly a wait for a kernel lock. Nor is it the
choice of a layout, the leader's one long computation, which takes 0.04 s of a core for that job.

The one-core probe lost a generation another way: "Connection timed out" between two ranks, on loopback.
Probably one got no core for a time-out while its socket was full, which TCP's time-out counts like a
cut. That is not fixed. Neither probe took a step, and at this crowding that needs no bug: a cold start
of 1,024 ranks costs 100 core-seconds, which is 200 s on half a core.

## Checking the recovery benchmark's digests

The reference is slower than eight hosts, and two runs were cut off while it caught up. Each trial is
now a job of its own from step 1, so the reference goes only as far as the longest, and every step is
still compared. The price is that no job is much over a minute old, so a long log's cost isn't timed.

## How much the runs vary

The fault runs and the recovery benchmark also ran just before the last change to the source, on other
virtual machines of the kind in [benchmarks-of-0.2.0.md](benchmarks-of-0.2.0.md). All passed, with no false alarm at
1,024 ranks, but some figures were worse. At TP 16 the cold start took 12.6 s, and a new step came
24.1 s after the kill. TP 4 used 21.6 GB. On 8 hosts, a new step came up to 1.7 s after a killed host,
and the minutes with a kill kept 91.3% and 104.3%. Two pairs of minutes can't resolve a cost of 5%.
