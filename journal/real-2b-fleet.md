# The fleet's step on real hosts

## The questions

One machine can't hold six hosts of the 2B model, and its small model doesn't reproduce the 37% of release 0.6.0 ([fleet-on-one-machine.md](fleet-on-one-machine.md)). So only real machines can answer these:

1. What share of their solo rates do 9 to 15 hosts deliver on the fleet's step, through the changes of `plan(6, 6, 240, 16)`? The gate is eight points over 0.6.0 on the same hosts, and the goal is 60%.
2. Do both releases give the same digests at that size, with eight ranks a host and spot checks on?
3. Where does the time go, and what does each kind of change cost?
4. Does a host stay within 31 GiB, with frames that reach its disk?

The smallest cluster for that plan is 16 hosts of 8 vCPUs, and ten machines of 2 vCPUs for the store's disks.

## The runs

The hosts had 8 Zen 4 vCPUs and 31 GiB. The job had 24 rows of 2,048 tokens, `int8-full`, integer sums, Muon, the delay and spot checks. No host knew the length of its notice.
The lines were those of [fleet-on-one-machine.md](fleet-on-one-machine.md#the-lines-for-the-real-fleet). Release 0.6.0 took step 1 of the new release's run, which was rewound to that step between runs.
All four runs were on the same hosts, one after another, and each was made once. The fixes between them were made while looking at this same plan, so the last figure has yet to be repeated on another.

| | 0.6.0 | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| commit | 29359bbe | 541280c1 | 5153ac30 | 66f4d4d4 |
| **delivered share, through all changes** | **35%** | no commit | 36% | **44%** |
| tokens/s | 643 | 0 | 658 | 814 |
| the share against the last solo times before that run | 34.5% | | 33.8% | 48.7% |
| calm share | 66% | | 44% | 50% |
| time kept, against the calm share | 53% | | 82% | 88% |
| stolen by other tenants, of the cores' time | 5% | | 10% | 8% |
| seconds for a notice of 120 s for 3 | 133 | over 650 | −49 | 2 |
| a join of 5 | 56 | | 204 with the next | 27 |
| a notice of 30 s for 5 | 496 with the next two | | | −4 |
| a join of 6 | | | 98 with the next | 22 |
| a silent loss of 6, and a join of 4 | | | | 90 |
| the longest step, s | 298 | | 191 | 130 |
| largest use of memory, GiB | 28.4 | 27.3 on one host | 21.5 | 21.5 |

Shares are against the mean of three solo times of each host, which were taken before runs 1, 2 and 3. Their median is 13.7 s a row. They drift: one host took 9.8, 13.4 and 27.2 s.
The last timing caught two hosts at half their speed, and flatters run 3. Against its own kernels, timed once, 0.6.0 has 34.5%.
A change's cost is against the same run's calm share, so a worse calm share makes it look smaller, or negative. A join costs what the joiners fail to add in the 35 to 85 s before their first leaf.

**All 23 steps that run 3 shares with 0.6.0 have equal digests,** as do run 2's 22 and run 1's three. Run 3 passed 19,753 spot checks, ended no generation, and had no kill for memory.

So the gate is met: nine points, or 1.27 times the tokens/s. **The least acceptable share, 48%, is missed,** as is the goal of 60%. **A calm fleet is slower on this step than in lockstep,** so a fleet that never changes loses by it.

## Run 1: a livelock

The first change gave three hosts 120 s of notice, and one was the leader. No step was committed in the next 650 s, and I ended the run. Every storm on one machine had passed.

1. The new leader dismissed two leavers that called it early, so their shards had to be rebuilt. A live host that was late for the takeover lost its state too. [fleet-leavers.md](fleet-leavers.md) has the fixes.
2. **The rule for slow owners fed itself.** It compared an owner with those that were done. After a takeover or a rebuild they are done at once, so the usual time was zero, and the limit 15 s.
   An heir was left out just as it finished. All its shards went to the emptiest host, which was the one left out before. That host rebuilt them alone for two to four minutes, and was left out in turn.
3. After each loss every leaf of the step counted as late, since it had been given out long before. So all 24 were computed again, three times.

Now only an update that was seen from its beginning counts, and each owner that is left out doubles the next one's time until the step commits (`fleet/table/paces.py`). So the rule can no longer keep a step from ending.
No leaf is late while an heir lacks its shard. On one machine a rebuild takes under a second, which hid all of this.

A joiner also took 43 s to be admitted, with idle cores. Its probe of the store raced 160 uploads, and on a MinIO of several machines each loser backs off. MinIO's list of uploads had already given the answer, so the races now run only where that list is refused. Admission then took 13 to 31 s.

## Run 2: the slowest owner sets the pace

It had those fixes, and the first ones of [fleet-cpu.md](fleet-cpu.md). It survived every change, and delivered no more than 0.6.0. Its calm steps were far worse.

A commit waits for a chain: the last leaf, its frames, the decision, the slowest owner's update, and the log. Only two steps are open, so hosts idle if that chain is longer than a step's passes. It took 57 s, where 13 hosts have passes for 30.

| Seen | Cause | Change |
|---|---|---|
| An update of 65 core-seconds took 20 to 35 s, and 84 s on one host. | It got 3.5 of 8 cores, though the ranks have niceness 10. With 8 to 12 threads ready to run, Linux had them on four or five cores. | Passes pause while large matrices are updated. |
| Totals were whole 8 to 20 s after the last leaf. | A leaf of the later step kept all its frames until its end. | Both steps' frames leave during the leaf. |
| Two calm steps waited 30 to 40 s for a hand-over. | Evening out took most of a slow host's shards at once, some with a second state for a full save. | A host gives a third of a mean load a step, and no unsaved shard. |
| After a notice of 30 s, three hosts rebuilt for 85 s while six idled. | The emptiest hosts were the only heirs, and two slow leavers didn't finish. | All hosts share a leaver's shards, the slower ones fewer. |
| Six joiners waited 70 s for their weights. | Probably one slow owner, which each of them had to ask. | Whole weights come from other hosts while an owner is late. |

I tried the scheduler first, on some hosts of the running fleet, so run 2 is not a clean figure. The table has the cores that the host process got during an update.

| | Cores |
|---|--:|
| niceness 10 | 3.2 to 3.9 |
| ranks under `SCHED_IDLE`, which would also starve them beside any other program | 3.7 to 4.8 |
| update threads pinned, one step | 4.2 to 4.4, where an unpinned host with few leaves had 4.5 |
| passes paused, and threads pinned (run 3) | 4.2 to 6.8 |
| an idle host with no fleet | 6.5 to 6.7 |

I expected pinning alone to do it. Beside eight spinning processes it gave 5.8 cores against 5.5, and in the fleet no gain that I could tell from noise. It stays, since it is one line.
The pause cut the usual update on 12 hosts from about 21 s to 13, and leaves two cores idle meanwhile. It also covers an heir's going forward, so a loss holds up its heirs' passes. The commit waits for the rebuild anyway.
It is used only where memory allows several matrices at once, so not for the 9B job. The other four changes were measured only together.

Other tenants took 40 to 60% of some hosts' time for minutes. My guess had been hosts that differ by 12%. Such a host is on every path: its leaf, its update, its hand-overs and the weights that it serves.

## Where run 3's time goes

This is the round's fleet at its full size. The 9B job on 64 hosts has yet to run. The tables are from `python -m benchmarks.timeline`.

**The 23 steps through the changes took 1,389 s. The limit is 614 s:** their rows over the solo rates of the hosts that were alive, with nothing for the update or the traffic. That is 2.3 times the limit.
Muon at its present rate would add 28% to the limit. The solo rate is itself about 40% of the processor's int8 peak ([fleet-memory.md](fleet-memory.md)).

| Seconds after the commit before, median of the steps | Half of the hosts | 90% | The last | The tail |
|---|--:|--:|--:|--:|
| its last leaf is computed, backups included | 16.4 | 21.7 | 32.5 | 10.8 |
| its totals are whole | 31.2 | 32.3 | 32.6 | 0.3 |
| they are in the store | 32.4 | 34.3 | 34.4 | 0.1 |
| its updates are prepared | 44.8 | 53.2 | 58.3 | 5.1 |
| it hears of the commit | 62.2 | 62.2 | 62.3 | 0.1 |
| it has the new weights | 62.6 | 64.4 | 66.0 | 1.6 |

A leaf took 18.1 s, and the slowest 1% took 50.6, with any pause for the update. Two steps overlap, so the next table covers all of the time, and not only that up to the 90%.

| Of the hosts' time | | Of the cores' time | |
|---|--:|---|--:|
| in a leaf, paused or not | 78.3% | passes, with their coding | 50.0% |
| in a leaf that another had finished first | 7.1% | updates and rebuilds, mostly Muon | 13.6% |
| starting, until the first leaf | 5.1% | sending and receiving, with the kernel and the tunnel | 7.0% |
| waiting for the commit, with no leaf left | 4.2% | sums, weights, hashes and saves | 2.9% |
| waiting for weights | 2.2% | stolen | 8.1% |
| leaving | 1.6% | waiting for the disk | under 0.1% |
| between leaves | 1.4% | idle | 18.3% |

A host sent 55 MB/s, of a link of about 300, and wrote 4 MB/s to its disk.

**Why the last were last.** In 14 steps the last leaf was simply begun last, in 4 it was over 1.2 times slower than the others, and in 5 it had been given out again. Where I looked, the last update was on a host with much stolen time.
The longest step had the silent loss: heirs went forward through nine steps, since the full save of step 20 was still under way.

## What stands in the way

The hosts are mostly busy now, so each must get less to do. With no idle core the share would be about 54%.

1. **Muon,** 14% of the cores, and most of the chain and of a rebuild. With `int8-max`, two layers' update took 29 to 32 core-seconds on one of these hosts, against 46 to 52. No fleet has run with it.
2. **The update's idle cores.** It uses five or six of eight while the passes pause. Letting passes go on when no commit is awaited would gain about 5% on nine hosts. I haven't tried that.
3. **Small steps.** 24 rows on 13 hosts are under two leaves each, so the slowest leaf and the slowest update can't hide behind the next step. Those calm steps took 38 to 61 s, where 0.6.0's took 26 to 50.
   Loads count values and not Muon's work, so one or two hosts own only embeddings, and are done in 2 s. A late leaf of the later step gets no backup, though hosts idle.
4. **Backups,** 7% of the hosts' time. A paused leaf looks late.
5. **A silent loss** costs a rebuild from the last full save, and those took 147 and 232 s on this store.

The cluster was held for two hours, and cost 294 core-hours.
