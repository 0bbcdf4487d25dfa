# One failure policy: does the failure follow the host, or the work?

## The problem

The leader took any host's report for a fact about the job. In the simulator, with three sound hosts
and one bad joiner, or one of four hosts flapping, for 1,800 s (steps as a share of a fault-free job of
four; the simulated step takes no longer on three hosts, so this shows only the time lost to recovery):

| The bad host | Before | After |
|---|---|---|
| crashes, is killed or raises | all end with code 1 | 103% |
| lacks a data file, or may not write | all end with code 2 | 102% |
| flips a bit in its state | all end with code 4 | 103% |
| misreads shards | a sound checkpoint is passed over | 103% |
| hangs in a step (watchdog 20 s) | all end with code 1 | 97% |
| hangs in a save (watchdog 20 s) | all end with code 1 | 82% |
| is frozen for 12 s and awake for 1 s, as member or leader | 10% | 91% |

A host that couldn't reach the store was left out before too, but only at its second failure, and a rank
retried for 30 s each time. Now it is the first failure, after one time-out.

## Options

The first three were dropped on paper.

- **Leave a host out at its first failure.** One passing error then costs a host for a minute, and a bad
  row of data takes out sound hosts one by one. It also can't get a second opinion when `min_hosts` is all
  the hosts.
- **Let the leader read a suspect checkpoint itself.** That is one host reading tens of GB, and it answers
  only one of the ways to fail.
- **Ask for a majority of hosts.** An error in one rank's rows would need 33 generations on 64 hosts.
- **Chosen: move the ranks round by one host, and try again.** It costs no host, works with none to spare,
  and is the same for every way of failing. `policy.RULES` has the numbers for each, and `Quarantine` knows
  nothing of why a host is in it. So a check that catches a host computing wrongly needs only
  `FailurePolicy.leave_out`, or a rank that raises `Diverged`.

Hangs and bad totals name no host, so they are found by halving. Asking each rank where it waits would
find a hang in one watchdog, not in about two for each halving. That is not built.

A redone step with another digest still ends the job. Leaving hosts out would hide it: the host would come
back, and compute new steps that nothing checks.

## What went wrong on the way

- **Any second host's report as confirmation** would let a few bad joiners end a working job. One witness
  must now have helped to make the last checkpoint.
- **The second reader was never heard.** In 2 of 10,000 schedules, the leader's own report of real damage
  arrived first three times running, and its halt killed the other reader. That sound host was then sent
  away with code 3. A repeated report now waits for another host's.
- **Random kills looked like the out-of-memory killer.** One kill a second gave 20 generations with no new
  step. The streak now counts only kills at one step. Quarantining a host again at its first kill after
  its return also left sound hosts out for ever longer, so any other host's kill now resets its count.
- **Silence alone is not flapping.** An agent can be starved while its ranks train at full speed. Silences
  count only if quick steps don't account for the time.
- **A frozen leader can't see its own silence,** since its clock skips what it slept through. The members
  time it, and it logs its own quarantine before it gives up the lease.

## Limits

A name is new at each start, so a restarted host is [known by its machine](bugs/restarted_bad_host_escapes_quarantine.md). One of several on a machine
is not, and costs a generation each time. Three hosts that have all saved, and then fail alike in three different
generations with no step between, end the job even if the rest are sound.
