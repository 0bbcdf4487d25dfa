# The simulator, and what it found

## The problem

A test with real processes takes seconds and tries one order of events. The bugs of a protocol are
in the other orders. So the protocol does no I/O, and a seeded simulator drives it.

## What is real in it

The agents, the clerk, the log and its fold, shards, manifests, retention and the sweep are the real
code, on files in memory. The network, the clock and the ranks are stand-ins. Each block of the toy
model depends on all blocks of the step before, so any mixed state shows in the next digest. The
checker keeps its own books from what reaches the disk, and doesn't use the fold.

A schedule takes 12 to 15 ms on a shared machine. One clerk request is atomic here, so races inside
one, such as between listing and reading the lease, are left to `tests/cluster/test_clerk.py` and to
the tests with real processes.

## Bugs found by random schedules

- **A host that arrived while the last one was stopping was told to stop too.** The leader chose
  whom to dismiss after writing its last entry, not before. It showed in 7 of 20,000 schedules.
- **A late answer to a ping from the leader's earlier spell passed for a new one,** because serial
  numbers began again at 1. The leader started eight generations in a fifth of a second. No promise
  broke, and it showed only on reading the schedules with the most generations. Churn is now a
  checked property, and generations that commit nothing are spaced out.
- **Under a rejecting firewall, the smaller side could keep the lease.** See `election.md`.
- **A killed rank was recorded as a lost link on another host,** whose report came first. A lost
  link now waits half a second for its cause.

## Bugs found by scripted faults

- **The leader's own halt breaks links, and those reports were believed.** They hid the watchdog as
  a cause, and spoiled the choice of which host to leave out.
- **A host that could talk but not hear got its seat back** with an answer to an old ping, and
  halted the job a second time.
- **Members missed a new leader's first generation.** See `election.md`.
- **A refused manifest ended only the leader.** Each host in turn then led, trained and failed.
  Sending the error just before exiting was not enough, as the closed connection could be noticed
  first. The leader stays until the others have left.

None of them broke safety. That rests on one rule, the next slot, and it held from the first run.
