# What still ended a whole fleet

A generation of the fleet's step should end every process only for errors, wrong results, amendments, rewinds, or a fleet that no longer fits.

## The storms that restarted

`tests/fleet/test_storm.py` had shown a new fleet in 4 of 12 further seeds. Seeds 10 to 27 gave five, on crowded cores. The logs of four were read, and the fifth had the same cause in its entry.
In each, kills and notices had left one working host, since replacements took 10 s and more to import. The storm then struck that host. No process had survived, so nothing could be kept.
The guess that a takeover was failing was wrong for these.

The simulator can ask the sharper question: which hosts had sound processes that a leader's word ended? In 160 random schedules, apart from `--until` and damage, there were eleven such restarts.

| Cause | Cases | Rule now |
|---|--:|---|
| An owner hung, and the fleet's watchdog fired before its own deadline, or `min_hosts` couldn't spare it | 4 | If some hosts owe work on shards and others don't, only those start again. |
| Notices left fewer than `min_hosts` | 4 | The hosts that stay keep their processes, as they did after kills. |
| A rejecting firewall made a dropped host take all others for dead, or the last fleet's hosts were all gone from the log | 2 | none |
| The others had reached their `--until` | 1 | none |

## A joiner's failed self-test

The log names a joiner before it starts, so a failure looked like an author's. It ended the fleet, and the bar's void ended the next one.

- To start its processes first and name it afterwards is the cleanest rule. It needs a signal from every rank, and deadlines and a policy for hosts that the log doesn't know. It was not built.
- To dismiss it with no entry would let a flaky machine pass its next test as a stranger.
- Chosen: the leader knows that a host which has never reported has had no leaf, check or counted shard. If its machine is new to the run too, it is dropped with no open steps.
  Its failure is logged as `idle` once the log has ceased to name it, so the machine is in doubt and no step is unproven. A machine that the log has as an author still takes the full path, and so may a second failure.

## A chain that misses its digest

Owners only report the chain's end, so the last increment was blamed, at two restarts for each. Lockstep checks every part, but a 9B job may not fit it. To go back by doubling would set sound increments aside.
After a miss, the next leader's table publishes the chain one part at a time, and moves on when the shards add up to that part's digest. Hosts needed no change, as they already go forward from the state that they hold.
It takes three loads whatever the distance: the miss, the search, and its repeat with hosts in other places. It is not the default, since each part is a barrier.

## Two results for one leaf

A backup's loss, targets and metrics reach the leader anyway, so to compare them costs nothing. A difference is a dispute, as for an heir's other sums. It shows only the forward pass.
The frames are not compared: an owner declines a term that it has before the payload is sent.

## A total that fails its own check

The outside check found a machine with wrong adds and wrong updates. It tripped the sum check before any spot check saw it, was only quarantined, and its uncleared steps were never rechecked.
That check is now a dispute about that machine. To bar it at once would be wrong, since a sender's bad checksum gives the same failure. The price is a recheck of its uncleared steps after a single flipped bit.

## A leader with a slow path to the store

With only the leader's path held to 5 kB/s, steps went from 1.8 s to 30 s, for good. Trying another leader whenever commits are slow would rotate for ever on a store that is slow for all, and each change
begins a full save again. So while a commit is over 2 s late, members time a small write. The leader steps down if its commits take 50 times their median, and have cost a time-out. It keeps its shards.
A leader that lacked the store also excused every slow owner, though the others reached it. Now only an outage does.

## Smaller ones

- A new leader took the last increment for the run's end, and let all hosts go. Now it takes over first, and saves in full. If all hosts are lost then, the run still ends on the increment.
- No source was found for a notice of quarantine that came each second: 340 schedules repeated none over eight times. Each new generation does say it again, so a host now shows each term once.
- `Judging.submit` has no reference cycle. A test frees a piece with the collector off.

## The time kept

With 2 to 4 simulated hosts and a change every 40 s, the logged share was 0.919 to 0.945 in five seeds, where committed steps over the hosts' seconds gave 0.916 to 0.962. The worst gap was 2.8 points, on the low side.
In the frozen run, on real processes and through a leader's kill, the times add up to the log's clock within 0.1 s at every step. A host's seconds before its first call, and after it has left with no stated notice, are still unseen.

## The scripts of lost time

Each ran once on crowded cores. For the fleet's step, copies lowered its thresholds and counted saved steps in place of generations.

| Scene | Lockstep | The fleet's step |
|---|---|---|
| a cut between two racks, with 13 hosts: time-outs to the next save | 15 | 3, for four steps |
| a leader with 0.8 s a request: the share of time trained, where half is asked for | 42%, and 50% less a little in a second run | 94% |
| a joiner's requests for checkpoints | 0 | 0 |

Lockstep fails the second. Its slow leader took about 50 s to hand over, which used up most of its own quarantine, so it was back within the measured minute.
