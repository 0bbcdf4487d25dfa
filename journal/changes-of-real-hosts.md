# What a change of real hosts costs

## The questions

The 2B job needs 27 GiB on each of 16 hosts, so one machine can't hold it. Its small stand-ins have no real links, and their updates and loads take milliseconds.

1. What do a notice of 15 s, a join and a silent loss cost now? In release 0.4.0 they cost 186, 65 and 128 s.
2. Silence is now noticed in about 4 s. Does that raise false alarms where the links share their cores with the passes?

Sixteen hosts are what those figures of 0.4.0 were measured on.

## The set-up

Sixteen Zen 5 virtual machines of 8 vCPUs and 31.1 GiB, whose links are tunnels on those vCPUs. The store was MinIO on eight machines of 2 vCPUs, with no parity.
The job was `benchmarks/target.toml` in int8, with integer sums, Muon, the delay, 16 rows and `schedule.warmup=10`, at TP 8 without stages. Release 0.4.0 had run on Zen 4, with a store of 24 vCPUs.

## The first run, at aa1caa9d

Steps 1 to 5 had the digests that release 0.4.0 gave. A calm step took 16 s, and no host was called silent falsely in ten minutes.

| Event | Seen |
|---|---|
| SIGTERM, and SIGKILL 15 s later | The host left within 3 s, and no finished step was redone. The next two steps ended 22 s late. The load took 23 s: 4 to set up, 12 for the bytes, and 7 to go forward and check. |
| a join | The joiner waited 106 s, most of it for a full save. Its load hadn't ended after 18 s, when the next fault came. |
| a silent loss | Noticed after 7.3 s, and loaded in 22 s. With the join, it cost about 48 s. |
| **a full save, twice** | **It held training up for 45 to 50 s.** The save took 60 to 75 s, and only 128 MiB were planned for the snapshot, so the next update waited. |

I had expected the loads to be the largest loss. But a full save every four minutes costs a fifth of the time by itself, and no small stand-in shows it, as those have memory to spare.

## The second run, at fde744e4

It had [the cheaper changes of hosts](cheaper-changes-of-hosts.md). But this time the machines were Zen 4 and uneven: alone they took 10 to 22 s a row, and a calm step took 30 to 34 s.
So the two runs don't say what the changes gained. All 14 steps had the first run's digests.

| Event | Cost, s | Goal, with steps of 22 s | Seen |
|---|--:|--:|---|
| a notice of 15 s | 38 | 15 | The load took 21 s. Only 99% of the weights were kept, so no pass ran meanwhile, and the one missing leaf came after it. |
| a join | 7 | 5 | No state moved. The joiner's weights still took until 35 s, while the others computed. |
| a silent loss | 40 | 30 | Noticed after 8.9 s. The load took 49 s, of which 26 went on going forward and checking, beside the passes. |
| a full save | no stall | | It took 95 s. Steps 1 to 4 were not committed as checkpoints until it had ended. |

The cost is how much later the next step ended. With the delay, steps end unevenly, so one such figure can be off by ten seconds or more. The steps after each change were slower too: 34, 36 and 39 s, against 30.

## The third run, at 93403c2b

The leader now lets the last weights arrive before a planned end. The machines were Zen 5 again, and took 7.4 s a row alone. A calm step took 14.2 s on 16 hosts, beside a full save of 74 s.
Steps 1 to 22 had the first run's digests, and 23 to 39 were compared with nothing. `status` said that 69% of the 16 minutes were kept.

| Generation | Event | Cost, s | Load, s | Seen |
|--:|---|--:|--:|---|
| 2 | a notice of 15 s | 13 | 20 | All the weights were kept, and passes ran after 1.4 s. |
| 3 | a join | 16 | 20 | The joiner had waited 84 s, partly for a full save. |
| 4 | **the leader goes silent** | **154** | 115 | The next generation began after 20 s. Only 51% of the weights and no leaf were kept. Two hosts' shards came from the store, by 49 s, and all state went forward ten steps by 115 s. |
| 5 | a notice and a join | 74 | 17 | Hosts had already waited 46 s for a full save when the notice came: see [below](#step-27-it-wasnt-running). The next generation began 9 s after the notice. |
| 6 | a join | 22 | 30 | No state moved, yet the load took 30 s. |
| 7 | a silent loss | 13 | 19 | Noticed after 5.7 s. |

So a notice and a member's silence met their goals once each, and joins missed theirs. The rare cases now cost the most.

## What the third run's records show

These causes come from its log and the code. None of the fixes below was timed on real hosts when this was written.

### The silent leader: an update that was never committed

I had taken it for something about leaders, and for the loss of a second host's state. It was neither. The cut came after step 26's update and before its commit, so **no** host had the committed state of step 25.
That update had written over one of the two working copies, which is the 51%. The old leader confirms it: when it came back in generation 5, it had most of step 26's weights.

So the 27 GiB "from own copies" and "from other hosts" were the held shards of step 15, and all rows went forward.
The second part from the store fits the joiner of generation 3, which held no shards and now got a seat. Two things made that load slow:

| Cause | Fix |
|---|---|
| Held directions were used only if some host had kept state. So all matrices were orthogonalized ten times: 66 s. | They are used whenever hosts have them. |
| Every rank read four increments ahead, 11 GB in all, beside the base's 4 GB. No step could be applied until 49 s. | Only the first increment is read before all ranks have the base. |

Six local hosts on four busy cores trained a Muon job with about 300 MiB of state, and one was killed between an update and its commit. Each figure is one load, of 10 or 11 steps of a chain.
Step 14 had one digest in all four runs.

| | Before | After |
|---|--:|--:|
| no stages | 8.1 s | 3.5 s |
| two stages | 8.8 s | 3.6 s |

That is the gain of the held directions. The order of the reads can't show on a local directory, and was not timed.
On the real hosts, the chain and the base were 20 GB, and that store took a full save at 0.47 GB/s. So such a load still needs about 45 s there.

Two designs that would go further were not built. Hosts could hold their sums on disk, but owners change for a third of the rows, and a calm job would pay for it.
Or the next generation could finish the step from its stored sums, which [lost before](cheaper-changes-of-hosts.md#the-changes).

**The 20 s until the next generation** are explained only by a guess. In the simulator, a silent leader is replaced in 4 s. But if it reaches the store for 2 or 3 s longer than its hosts, that takes 17 or 18 s:
it renews the lease once, which shows that it is alive, and so it gets the whole time-out. The records don't have the leases.
I left that rule alone, since it keeps one deaf host from deposing a sound leader.

### Step 27: it wasn't running

The old leader had come back during the load, so generation 4 was told to stop after its first step. A full save fell due at that same step.
Ranks then save in full and take no further step, and the generation ends with that save's commit. All hosts idled for its 64 s.
The log says so: generation 5's cause is the join, not the later notice, and all of the survivors' leaves of step 27 were kept.

A stop now takes back the order for a full save, and the next generation gives it again. The simulator showed the idle wait before the fix.
It can still happen if the stop comes between the moments at which two hosts read their orders for that step, or at a save that is fixed to the step.

### Commits beside a full save

I wasn't looking for this one. Beside each full save, one append to the log took 6 to 11 s, and an increment's commit, which is four writes in turn, 35 s or more. Step 16 was committed about 50 s after it ended.
A full save was under way for about a third of the run, and a loss in that time is likely to find the state ahead of the commit, as in generation 4.

The job had 128 shards of 16 MiB open, which is 4.6 s of that store's rate. So I take it that small writes queue behind them. A job that saves sums now opens 32.
One local MinIO got 4 GiB in such shards, on busy cores and a shared disk, while another client made small writes:

| Open uploads | The save, s | A small write, s (weighted by time) | The slowest, s |
|--:|--:|--:|--:|
| 128 | 13.4, 24.7 | 0.87, 1.52 | 1.55, 3.10 |
| 32 | 20.7, 22.4 | 0.72, 0.54 | 1.44, 1.57 |

That is weak evidence, and the save itself may take longer. If a real one takes much more than 75 s, `FEWER_BESIDE_COMMITS` should be 2.

### Joins: the joiner's link

A joiner needs one whole working copy of 4 GB, and the other as differences. At 2.4 Gbit/s that is 12 to 16 s, depending on how well they code. The loads took 17 and 27 s after the set-up.
The others' passes end meanwhile, but the step's sums and update begin only after the load, and took another 7 to 8 s.
With two stages the joiner needs half the weights, but gets 2 GiB of state at once, so I expect about the same.

The goal of 5 s needs the joiner to fetch the weights before the generation ends, and to follow their differences. That was not built.

Most of the 84 s were not a wait for the leader. The two joiners were admitted 13 and 16 s before their generations, which is the step under way.
The first had started beside a full save, and a start makes several small writes in turn. Its records have no times for those.

## Two hangs

| Hang | Cause | Rule now | Test |
|---|---|---|---|
| A joiner never got in. | It let the full save under way finish. If each save began before the last was committed, there always was one. | It waits only for a save that began after the last one's commit. | `tests/cluster/protocol/test_overlapping_saves.py` |
| A recheck never ended. | A pass with a suspect logged its save as progress. So the next pass covered other steps, and the two could never be compared. | A save counts as progress only if its pass proved some steps. | `tests/cluster/protocol/test_recheck_start.py` |
