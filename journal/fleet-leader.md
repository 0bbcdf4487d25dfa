# Leading a fleet

The leader's table (`fleet/table/`) says who owns and computes what. This is about what surrounds it: the log, the lease, the failure policy, and which jobs get the step.

## The problem

The protocol had one answer to every event: end all ranks, have a roll call, and log a generation. Three things leaned on that without saying so.

- A follower ended its ranks whenever it lost its leader, or heard a heartbeat for another generation.
- The failure policy judged a whole generation's troubles at once, after all had halted.
- The log's readers took a generation's hosts from its one entry.

## Choices

**A new leader goes through the usual gatherer.** The other way was a path of its own, straight from the log to a table. That would have needed its own rules for `min_hosts`, for giving way to a larger side, for
terms and for rechecks. Instead the heartbeats between generations name a fleet whose processes may go on, and the gatherer has one more kind of placement: the hosts that are running. Everything that it
waits for costs no process. So "too few hosts" and "cut off from most hosts" also keep the processes, with no code of their own.

**A lost file is a change of leader to the same leader.** A generation can't save one step in full twice, and a fleet's step can't be applied before its increment is committed. So if the chain is only a base and that is lost,
no save within the generation can mend it. Files belong to a generation, and owners already write theirs again for a new one. The leader therefore logs a generation of the same fleet, which begins with a full save.
Only a stop saves in place, since it has an increment and its hosts are about to go.

**Troubles are judged by the same policy, while the others work.** A host is dropped from the table at once, and judged a beat later with any others, so that three hosts with one error count as they did. A second policy
for single hosts was not tried: the first has many rules about newcomers outvoting old hosts that both would need.

**A wrong result on any host ends the fleet.** Its frames may be in any total, and a total can't give a term back. That holds for a host that has been dropped since, and under a new leader. A host that missed
such a halt might offer its totals to the next leader, so each host says whether its last processes were halted or dropped, and one halted host rules out a takeover.
The price: a joiner that fails its self-test restarts the fleet, though it sent nothing. The log can't tell it from an author, because it is named before it starts.

**A host that has gone has no address in the log.** It must stay named for two steps. Without a mark, a new leader would probe for it and wait, and `status` would list it.

**A leader works.** Its decisions are spot-checked through its own host's processes. So one whose host is in quarantine steps down once a step waits for that.
At first it stepped down at once. With two hosts and a damaged chain, each then failed twice, was left out and handed over the lease, and no leader ever saw both fail: the job ended where it should have gone back
a step. One of about 1,800 schedules found that. A leader now stays, and takes its own host back, while all working hosts are in quarantine too.

**Which jobs.** A leaf's frames cost about 3.4 core-nanoseconds a value to round, code, send and add, by the figures that the design's review measured. Passes of 6,000 operations a value take 18 to 30 at 200 to 330 GFLOP/s a core.
That is about 1,000 tokens a leaf. The other limit, 2 TFLOP a leaf, is a guess at where the leader's timer and two log entries a step stop mattering. Neither has been measured against the other step.

## What a change costs in the simulator

Six hosts, with steps of 0.4 s and rebuilds of 0.4 s. Each figure is the longest time between two commits in five seeds, which is 0.8 to 0.9 s with no fault.

| Event | A follower, s | The leader, s |
|---|--:|--:|
| a join | 0.8 to 0.9 | |
| a notice | 0.8 to 0.9 | 0.8 to 0.9 |
| a kill | 0.9 to 1.6 | 0.9 to 1.0 |
| a silent loss | 3.9 to 4.4 | 4.5 to 5.1 |

These show only what the protocol adds. A silent loss is mostly the silence limit of 3 s.

With 256 simulated hosts, of which 64 were replaced at once, the leader's agent first took 45% of a core for those 3 s. Every call and first answer of a joiner made it look over all hosts, at 2 ms each time.
A fleet's leader now does that on its timer, or when the log or the number of hosts has changed: 231 looks in place of 506, and 33% of a core (one run of each, on crowded cores).

## What went wrong on the way

- A leader that was left out told itself so at every look. The message made it look again, and the agent never returned. The schedules with one bad host found it.
- The time of the first full save included the hosts' start. Interim saves wait ten times that, so a long chain got no new base.
- A new leader logged only the quarantines of hosts that had called it. The leader that had just stepped down for its own quarantine was not among them.
- A store that lost every increment would have had a new generation and a full save for ever. A second loss before any increment now counts as a failure of the store.
- Backups hid a host whose ranks hung, so it stayed in the fleet and computed nothing.
- The last step is an increment before it is a full save, and idle hosts were told at once that the job had finished. A launcher ends its other hosts a time-out after that.

## Switched on

The step went on for all jobs that it serves once the outside check had broken no promise. [fleet-restarts.md](fleet-restarts.md) has what still ended a fleet then, and
[fleet-leavers.md](fleet-leavers.md) what a notice cost on real hosts. Both outdate parts of this page: a joiner's failed self-test, and a leader that steps down at its notice.
