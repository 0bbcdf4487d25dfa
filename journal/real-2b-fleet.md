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

@RESULTS@

## Run 1: a livelock

The first change gave three hosts 120 s of notice, and one was the leader. No step was committed in the next 650 s, and I ended the run. Every storm on one machine had passed.

1. The new leader dismissed two leavers that called it early, so their shards had to be rebuilt. A live host that was late for the takeover lost its state too. [fleet-leavers.md](fleet-leavers.md) has the fixes.
2. **The rule for slow owners fed itself.** It compared an owner with those that were done. After a takeover or a rebuild they are done at once, so the usual time was zero, and the limit 15 s.
   An heir was left out just as it finished. All its shards went to the emptiest host, which was the one left out before. That host rebuilt them alone for two to four minutes, and was left out in turn.
3. After each loss every leaf of the step counted as late, since it had been given out long before. So all 24 were computed again, three times.

Now only an update that was seen from its beginning counts, and each owner that is left out doubles the next one's time until the step commits (`fleet/table/paces.py`). So the rule can no longer keep a step from ending.
No leaf is late while an heir lacks its shard. On one machine a rebuild takes under a second, which hid all of this.

A joiner also took 43 s to be admitted, with idle cores. Its probe of the store raced 160 uploads, and on a MinIO of several machines each loser backs off. MinIO's list of uploads had already given the answer, so the races now run only where that list is refused. Admission then took 13 to 30 s.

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
The pause cut the usual update from 24 s to 13, and leaves two cores idle meanwhile. It also covers an heir's going forward, so a loss holds up its heirs' passes. The commit waits for the rebuild anyway.
It is used only where memory allows several matrices at once, so not for the 9B job. The other four changes were measured only together.

Other tenants took 40 to 60% of some hosts' time for minutes. My guess had been hosts that differ by 12%. Such a host is on every path: its leaf, its update, its hand-overs and the weights that it serves.

@TIME@
