# The brief's job in a 12 s step

## Where it stood

These tables were measured before the work on speed began. The last column of the first is what `plan` then expected.

This is `benchmarks/target.toml` at 863177d1, with 63 rows, `int8-full`, integer sums, Muon, the delay, spot checks, `schedule.warmup=10`, `layout.link_gbit=2.4` and `checkpoint.keep=2`.
It ran on 64 AMD hosts of 8 vCPUs and 8 ranks, with one MinIO on 16 machines of 2 vCPUs. The network is a tunnel on the hosts' own cores. Each figure is from one run, and the two runs were made one after the other on the same hosts.

**The limit is 7.7 s a step:** 63 rows over the sum of the solo rates, with nothing for the update or the traffic. Alone, hosts took 5.5 to 10.8 s a row. The brief asks for 12 s.

| Calm steps | Steps | Seconds a step | Times the limit | Share | Tokens/s | `plan` said |
|---|--:|--:|--:|--:|--:|--:|
| **the fleet's step, which samebits picks** | 4 to 14 | **20.3** | 2.7 | 38% | 6,349 | 19.6 |
| lockstep, by `checkpoint.sums=false` | 4 to 31 | 18.2 | 2.4 | 42% | 7,100 | 16.0 |
| lockstep, once its two early saves were over | 9 to 31 | 16.3 | 2.1 | 47% | 7,900 | |

The docs have 13.0 s for an earlier release's lockstep, on other hosts with about the same solo times. Nobody has looked for what was lost since.
`plan` itself expects lockstep to be a fifth faster at ten preemptions a day, and samebits picks the other step.

### The chain

Two steps are open, so a step's chain is two steps long. These are means of steps 6 to 14, in seconds after the commit of the step before last.

| Phase | Half | 90% | The last | The tail | Adds to the chain |
|---|--:|--:|--:|--:|--:|
| a host has the weights | 2.8 | 3.7 | 4.8 | 1.1 | |
| a leaf is claimed | 3.5 | 5.9 | 9.8 | 3.9 | 3.5 |
| a leaf has its first result | 16.6 | 22.8 | 25.8 | 3.0 | 13.1, and 9.2 until the last |
| totals are whole | | | 31.4 | | 5.6 |
| an owner has prepared its update | 33.6 | | 36.2 | | 4.8 |
| the record, and then the increment, are logged | | | 40.8 | | 4.6 |

| Of the hosts' time | | Core-seconds a step | The fleet's step | Lockstep |
|---|--:|---|--:|--:|
| in a leaf that counted | 64.3% | passes, where a solo row takes 61 | 74, with their coding | 62 |
| waiting for weights | 17.5% | the owner's side and transfers | 22 | 22, with the coding |
| waiting for the commit | 9.1% | the kernel and the tunnel | 13 | 13 |
| in a leaf that was done twice | 5.5% | taken by other tenants | 7 | 7 |
| between leaves | 3.5% | waiting for the disk | 0 | 0 |
| | | idle | 46 | 49 |

The fleet's figures are of steps 4 to 14, and lockstep's of steps 2 to 31. They cover all of the time, and not only that up to the 90%, since steps overlap. Of the host process's time, 26% is its main thread, 26% updates, 24% weights and 8% sums. A host sent 2.0 GB a step, and 1.6 in lockstep.

**Why the last were last.** In 8 of 11 steps the last leaf was over 1.2 times slower than the others, and in 3 it had been given out again. A leaf took 1.6 times its host's solo time, and the slowest tenth over 2.
Totals then waited 0.6 to 14 s more for frames of leaves that were done. The commit took 1.7 s as a rule, and **15 and 12 s beside a full save.**

### What follows

Hosts are both too busy and too idle. With no idle core the step would still take about 15 s, so 12 s needs both kinds of change.

- **The commit and the weights are 8 s of the chain.** A working copy is a cache, and a try is named by its inputs. So a host may load a prepared step's weights and begin on them, provided that its frames count only once that very digest is committed. Owners still apply nothing before the commit. DESIGN.md allows this, but a step's authors must then cover one more open step.
- **A full save holds up commits.** Give the commit's few requests their own way, or pace the save.
- **The tail is 15 s,** from the usual leaf's end to whole totals. A backup begins a leaf of 13 s anew, so it can hardly win. Find out why finished leaves' frames are late, and whether slow hosts should own less or compute less.
- **A host works 109 core-seconds for a row that takes 61 alone,** and 97 in lockstep.
- `int8-max` would cut passes and Muon. Report it apart, since it moves the limit too.

### Faults at that size

All 31 steps had the same digests in both runs, though the first met these faults. No host ended by itself.

| Fault | What it cost |
|---|---|
| a pause of 30 s, with `--min-hosts 64` | the pause |
| a power cut on the leader and one more host, and then `amend --set cluster.min_hosts=16` | **138 s from the amendment to a step.** A setting that touches no bit restarts the whole fleet. |
| eight hosts cut off from the rest for 40 s | about 35 s. They were dropped after 3 s, and lost their weights and shards. |
| a host with 5% loss and 100 Mbit/s | about 20 s, and it was left out |
| the silent loss of half, with the leader | **137 s to the next commit,** of which 43 were until a generation began. The first new leader gave up. |

The first step was committed 92 s after the launch, and the second 53 s later. `status` took 8 s.

## The questions for real hosts

One machine can't hold five of these hosts, and has no links that share their cores.

1. Where do a finished leaf's frames wait, which requests make a commit slow, and what does the host process do? The tables above have no record of single frames or requests.
2. Is 0.6.0's lockstep faster than today's on the same hosts?
3. What does each change gain, and what do all gain together, with equal digests?
4. What do the silent loss of half of the 64 hosts, and a spot fleet's changes on 9 to 15, cost afterwards?

The first three need all 64 hosts, since an owner's work, the tail and the store's load depend on their number.

## What real hosts showed

Three clusters ran the job, each with the store and links above. **All their hosts were Zen 4, and the processor can't be chosen.** A row takes them 12.5 s alone where Zen 5 takes 7.7, so the limit itself was over 12 s.
Their ratios can't be compared with the 2.7 above: traffic and waits weigh less beside slower passes. So the first cluster measured the old code again. Every figure is from one run.

| Cluster | Code | Steps | Seconds a step | Limit | Times the limit | Tokens/s |
|--:|---|--:|--:|--:|--:|--:|
| 1 | the fleet's step before, 3e633560 | 4 to 14 | 27.3 | 12.5 | 2.18 | 4,730 |
| 1 | its lockstep | 4 to 10 | 24.2 | 12.5 | 1.93 | 5,330 |
| 1 | 0.6.0's lockstep | 4 to 10 | 29.7 | 12.5 | 2.37 | 4,350 |
| 2 | the fleet's step at c0ff4fda with a crash patched, on 62 hosts | 7 to 14 | 21.0 | 12.9 | 1.62 | 6,140 |
| 3 | **the fleet's step after, 71773c4c** | 4 to 14 | **20.6** | 12.6 | **1.63** | 6,280 |
| 3 | the same run, with a full save and a second try | 4 to 24 | 21.1 | 12.6 | 1.68 | 6,100 |
| 3 | its lockstep | 4 to 12 | 23.5 | 12.6 | 1.87 | 5,490 |
| 3 | the fleet's step in `int8-max` | 4 to 14 | 21.3 | 12.9 | 1.64 | 6,070 |

The `int8-full` runs of today's arithmetic had equal digests in every step that two of them took, which is 1 to 15. Lockstep had every step saved, and was forced by `trace.first`.
**Part of the gain is luck.** Other tenants took 12 core-seconds of a host's step in the first row and 6 in the fifth, and the worst host lost 3.9 cores against 1.1. Lockstep gained 3% between those clusters with next to no change, and the fleet's step 25%.
0.6.0 lost 15 core-seconds to them where the row above it lost 9, so it only shows that [lockstep has lost nothing](what-lockstep-lost.md). `int8-max` saved 3.6 core-seconds of Muon, and no time.

### The chain now

These are means of steps 4 to 14, in seconds after the record of the step before last. The old run is in brackets.

| Phase | Half | 90% | The last | The tail |
|---|--:|--:|--:|--:|
| a host has the weights | 2.0 (4.5) | 2.3 (5.2) | 2.8 (6.9) | 0.5 (1.7) |
| a leaf is claimed | 3.2 (4.9) | 9.5 (10.5) | 15.7 (16.7) | 6.2 (6.2) |
| a leaf has its first result | 22.8 (24.8) | 30.3 (33.9) | 33.6 (42.2) | 3.3 (8.3) |
| an owner's totals are whole | 33.1 (43.5) | 33.5 (43.7) | 33.7 (45.2) | 0.2 (1.5) |
| an owner has prepared its update | 37.1 (47.8) | 38.2 (49.0) | 40.4 (52.1) | 2.2 (3.1) |
| the record is logged | | | 40.6 (52.5) | |
| a host hears of the commit | 42.6 (57.5) | 42.6 (57.5) | 42.8 (57.5) | |

| Of the hosts' time | Now | Before | Core-seconds a step | Now | Before | Lockstep |
|---|--:|--:|---|--:|--:|--:|
| in a leaf that counted | 88.1% | 62.7% | passes, where a solo row takes 100 | 110 | 114 | 96 |
| in one that didn't | 4.1% | 9.8% | the owner's side and transfers | 21 | 26 | 27 |
| waiting for weights | 2.5% | 15.5% | the kernel and the tunnel | 13 | 13 | 16 |
| waiting for the commit | 2.8% | 8.0% | taken by other tenants | 6 | 12 | 7 |
| between leaves | 2.6% | 4.0% | idle | 14 | 53 | 42 |

The usual leaf took 18.0 s, and the slowest 1% 27.2. In steps 4 to 24, the last leaf was simply begun last 8 times, had been given out again 8 times, and was slower than others 4 times. One step's leaves were all done before the commit before it.

Each change's own gain was measured on one machine or in the simulator, since a real run of each would have cost 65 core-hours and been lost in the tenants' noise:
[the step ahead](step-ahead.md), [commits beside saves](commits-beside-saves.md), [who computes](who-computes.md), [late frames](late-frames.md), [a host's arithmetic](a-hosts-arithmetic.md) and [the choice of step](choosing-the-step.md).

A small fleet on one machine gained nothing that can be told from noise. Four hosts of two ranks took 16 steps of a Llama 640 wide, with 4 layers and 7 rows, old and new in turn, and ended on one digest.
The old code took 50.2, 42.9 and 48.1 s, and the new 41.7, 46.6 and 47.6 s. Their medians of CPU time were 872 and 823 s.

### Against the goals

| | At least | Goal | Measured | |
|---|--:|--:|--:|---|
| the calm step, in times the limit | 2.0, and no slower than lockstep | 1.55 | 1.68, and 12% quicker than lockstep | met on Zen 4, and unknown on Zen 5 |
| the 2B job on about a dozen hosts, through changes | 48% | 60% | 37.5%, or 49.9% for 8 minutes on the fleet's step from the start | **missed with no setting** |
| the silent loss of half | 90 s | 60 s | 115 and about 120 s | **missed** |
| any calm job on the step that samebits picks | no slower than lockstep | less | see [the choice](choosing-the-step.md) | missed for tiny models with long rows |

### What stands in the way

**Of 12 s: the cores.** They are now idle for 9% of a step. Beside its solo row, a host works 44 core-seconds and loses 6 to other tenants. With Zen 5's row of 61 that is about 110, or 14 s with no idle core, and its own work on coding and Muon is somewhat quicker.
So I expect 15 to 17 s there; the fitted simulator gave 17.2. The largest parts that could go are the tunnel's 13, which a real network doesn't cost, Muon's 9, and 10 in the passes for coding and repeated leaves.
The chain still has 6.6 s from the decision to the last update, of which the usual owner needs 3.3.

**Of 48%: the move between the two steps, and then the cores.** The new choice begins this job in lockstep, whose calm steps took 35 and 41 s against 45. At the first loss it moved to the fleet's step, and the host whose record I read had its weights 190 s after that generation began.
I had not expected that, and it came too late to change the source. That stretch cost 282 s, where a fleet that was already on the step lost 61 s to the same changes. Without those 221 s the share would have been about 45%.
**So for a spot fleet with no `cluster.notice`, the new choice is worse than the old one, unless that loss comes after about half an hour.** Either the move must keep the hosts' weights and state, as lockstep's restarts do, or such a job must begin on the fleet's step.
A second try of step 17 cost about 70 s more. Calm steps have 55 to 57% with cores that are 95% busy, and an owner's 80 core-seconds a step are the largest part that isn't passes.

**Of 90 s: the store's bytes, and a tail.** The next generation began after about 24 s both times, where it had taken 43. Heirs then read half of the base and of a chain of 10 or 12 steps, from a store that gives 0.55 GB/s.
In the first of the two, nine heirs in ten were done by 71 s, and one took until 109.

### What went wrong on the way

- The second cluster's leader [crashed in step 5](bugs/spare_leaf_ends_the_leader.md). I had left `--min-hosts` at 64, so 63 hosts waited for six minutes before I looked.
- In the third, I amended `cluster.min_hosts` just after step 1. That brought a full save and a new generation, and step 2 took 120 s where it takes 76. I haven't looked into it.
- Two of 60 steps after the second were computed twice, in three runs, each for one attention key matrix. The record doesn't say whether its sums were too large or too noisy.
- The 9B job's memory and share were not measured again. Its share was only simulated.

The three clusters cost 979 core-hours.
