# Moving bytes between ranks

## The problem

Ranks on one host meet hundreds of times a step, and ranks on different hosts exchange gigabytes while
they compute. Both must be Python, leave nothing behind after SIGKILL, and work when there are 32
ranks for each core.

## Decisions

**Anonymous shared memory, made before the fork.** `multiprocessing.shared_memory` names its segments
in `/dev/shm`. They outlive SIGKILL, and a container's 64 MB `/dev/shm` turns into a bus error in the
middle of a step. An anonymous mapping has neither fault. Its price is that ranks must be forks of one
process, which is why there is a fork server.

**Counters with a count of sleepers.** A change makes a system call only if someone sleeps. The barrier
has one word for arrivals and another for the round, so that sleepers wake once, not at each arrival.
Waits have no time-out. A rank can't tell a slow peer from a dead one, and the fork server can, so
ending ranks is left to it.

**Frames that come early are kept.** The other way is to stop reading until the receive is posted.
That saves a copy, but the frame behind may be the one that the rank waits for, and then it deadlocks.

**Either side may dial.** With "the lower rank dials", a first send from the higher rank can't finish
until the lower one has posted its receive, which is a deadlock that shows only on a first step.
If both dial at once there are two connections, and tags make that harmless. At 64 hosts the busiest
rank had 89 sockets for 63 peers.

**The dialer speaks first.** The usual challenge and response has the listener send a nonce to anyone
who connects. Here the first message already carries a MAC, so a stranger gets no byte at all, and a
third message rules out a recording. The key includes the generation and the listener's rank. A rank
of an old generation therefore hangs up on a new dialer, which tries again.

**No asyncio, pyzmq or TLS.** The thread that computes sends straight from its arrays with `sendmsg`,
and wakes the other thread only if the socket is full. asyncio can't be used that way, and its import
took 19 ms. The loop that replaces it is 100 lines, and serves the agent and the pipes too. TLS in
Python moves about as much as a host needs at the target with a whole process to itself, so
encryption is left to the network, and docs/guides/cluster.md says so.

## Spinning and pinning

A rank spins for about 0.4 ms before it sleeps, and only if every thread on its computer has a CPU.
It is pinned to an equal share of all the allowed CPUs. Two other ways were considered. Giving rank i
the i-th CPU puts every job on a machine on the same first CPUs. Claiming CPUs with locks fixes that,
but not between containers, which don't see each other's locks. Shares need no coordination at all.

`experiments/waits_and_pinning.py` times these. Its one run so far was cut short, and shared the
machine: model S at TP 8 on a Zen 3 took 1,732 ms a step with no spinning and 1,505 ms with 2,000
spins, and with two such jobs on 16 CPUs, 2,022 and 2,079 ms. The 20,000 spins in use, and the choice
of pinning, rest on the reasoning above and not yet on a measurement.

## What went wrong

- The listener first pushed out its oldest unproved connection when it had too many. A flood could
  then push out a real peer that was one message from the end of its proof, and that peer had already
  begun to send. Now those that have been answered go last. Reading the code found this, not a test.
- A link that closed was to count as the peer's death. After a cut heals, the far side may reset a
  connection that it gave up long ago, which looks the same. The agent now dials again at once, and
  only a refusal counts.
