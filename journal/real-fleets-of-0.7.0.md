# Release 0.7.0 on real fleets

## The questions

One machine can't hold six hosts of the 2B model, or twenty of the 9B one. The fixes since [the 2B fleet](real-2b-fleet.md) and [the 9B fleet](real-9b-fleet.md) have met faults only on one machine.

1. Does the 2B job run for an hour unattended, on a series of changes that nothing was tuned to? What share does it deliver? Do its steps have the reference's digests, and the same ones in a replay?
2. Does the recipe, AdamW without the delay, work on real hosts at all, and what does it deliver?
3. Does the 9B job take eight steps, and deliver 50% with its own 128 rows? Does a step get the same digest in lockstep?

The first two need 16 hosts each, and the third 64 for its last three steps. Its first five steps are small, so that 24 hosts can take them.
The seeds are 70, 71 and 72, which were chosen before their plans were looked at.

Two more came up on the way. The hour's share was so low that I had to know what 0.6.0 delivers on such hosts. And the recipe showed a fault, whose fix only real links could test.

## The runs

All hosts had 8 Zen 5 vCPUs, 31 GiB and 24 GB of free disk. They are nearly twice as fast as the Zen 4 hosts of the earlier fleets, on the same links. Each job had its own MinIO, on 8, 10 or 16 machines of 2 vCPUs.
Every run was made once, at commit 1806fc97 unless another is named. [The benchmarks](../docs/benchmarks.md#recovery) have the main tables.

## The 9B job

| Step | Rows | Committed, s after the launch | Loss | What it met |
|--:|--:|--:|--:|---|
| 1 | 8 | 680 | 12.53 | two tries, and the initial save of 385 s |
| 2 | 8 | 1,141 | 12.54 | two tries, and a join of 40 |
| 3 | 12 | 1,260 | 12.37 | that join's hand-overs |
| 4 | 12 | 1,541 | 12.08 | a notice of 30 s for 5 |
| 5 | 128 | 1,880 | 11.70 | the same notice, and a join of 1 |
| 6 | 128 | 2,431 | 11.29 | silent losses of 6 and 5, and a join of 4 |
| 7 | 128 | 2,841 | 12.26 | two joins of 2, and a notice of 120 s for 3 |
| 8 | 128 | 3,756 | 10.87 | a silent loss of 27 of 54 |

All eight were in one generation. A host used at most 30.1 GiB, where the planner allows 29.0, and none was killed.

| Stretch | Mean hosts | Delivered share | Tokens/s |
|---|--:|--:|--:|
| 1,290 to 3,040 s, from step 5's first leaf until shortly before the loss of half | 56 | **59.6%** | 2,200 |
| steps 6 and 7, from commit to commit | | 62.1% | 2,183 |
| 1,290 to 3,756 s, with the loss of half | 50 | **51.9%** | 1,710 |
| steps 6 to 8, from commit to commit | | 54.5% | 1,677 |

The first and third lines count each leaf for its part in the stretch ([`leaves_in_a_window.py`](experiments/leaves_in_a_window.py)). The third leaves out 46 finished leaves of step 9, which was never committed.
I had worked out 59% for the fixes. The job's own batch and the faster hosts came with them, so no single gain can be told. **The least acceptable share, 50%, is met, and the goal of 70% is missed.**

In steps 6 and 7, hosts spent 94% of their time in leaves that counted, against 64% before. No leaf's frames were lost in the two silent losses, and no host waited for weights.
What is left is the leaf itself: it took 181 s where a host alone takes 124, which caps the share at 68%. Passes had 78% of the cores' time, owners 7%, the tunnel and the kernel 6%, and 4% each was stolen and idle.
So more memory, which would end the recomputation, is the only large lever. No host here had it.

**The loss of half missed its goal of 120 s.** Step 8 was nearly whole, and its commit came about 450 s late. Survivors computed 32 of its leaves again, which is about 210 s of their time, and rebuilt shards beside their passes for about 130 s.
Eight of those leaves were survivors' own, whose frames they had given up. The others were the lost hosts', which no saved total had. Ten leaves of step 5 were also dropped, at the first notice.

**The jump in step 7 came again,** with other batches and before any large loss, and step 8 was lower than all before it. The 2B job's gradient norm jumps in step 7 too, in both releases. So it is the ten steps of warm-up, as I had guessed.

**Step 3 has the same digest, 5f7189eedb3fb5eb, in lockstep.** 24 hosts replayed it with 15 stages in ten minutes, of which the load took 272 s. The two kinds of step share the kernels and the update, but none of the summing or the transfers.

## The hour

The 2B job with Muon, the delay and 24 rows took 86 steps unattended, through 15 changes and three losses of its leader. It passed 41,424 spot checks.
**It delivered 35.8%, and so misses the least acceptable share of 48%.** The first 24 minutes had 36.4%, and **release 0.6.0 had 39.3% through the same changes.**
That run was on 16 other hosts, with a median of 7.9 s a row against 7.4, in `int8-full`, and with a store of 8 machines. Its shares are against this release's solo rates. Its digests can't be compared, since its sums have other quanta.

| | The fleet's step | 0.6.0 |
|---|--:|--:|
| share of calm steps | 43.6% | 51.4% |
| the longest step before the store filled, s | 114 | 115 |
| restarts of all ranks, in 24 minutes | 0 | 8 |

So the lead of nine points on Zen 4 was no general result. There a host had 27 s of passes in a step, and here 15. The way from the last leaf to the commit hardly got shorter:

| Seconds after the commit before, median of the calm steps | Half of the hosts | The last |
|---|--:|--:|
| its last leaf is computed | 9.6 | 18.2 |
| its updates are prepared | 28.0 | 35.6 |
| it hears of the commit | 38.5 | 38.6 |

**The update takes 17 s for about 27 core-seconds of work.** A quarter of the cores' time was idle, and backups that didn't count took 17% of the hosts' time.
[fleet-cpu.md](fleet-cpu.md) had foreseen that products twice as fast would make the interpreter's lock the limit again. On an idle host, `owner_step.py` in `int8-max` gave these wall times, in ns a value for its second and third steps. The cores would allow 15.

| Setting | | Setting | |
|---|--:|---|--:|
| as released, twice | 37, 38; 28, 23 | threads not pinned | 30, 28 |
| stretches four times as long | 25, 25 | eight lanes | 28, 33 |
| tiles twice as coarse | 38, 37 | one lane | 24, 25 |
| both | 25, 24 | whole matrices on single cores | 22, 24 |
| taller strips | 23, 26 | without Newton-Schulz | 12 to 23 |

I first took several of these for gains of a third, until the released settings did as well on their second run. So I changed none.
Even 38 ns is only 6 s of a real step. The rest is the slowest of 13 owners, with stolen time, passes and the tunnel on its cores. Lending its matrices to others ([calm-step.md](calm-step.md)) and one native call for a stretch remain the cures, and neither is built.

I left the rule that chooses the step. One pair of runs on each processor points either way, and a job has no lockstep with saved sums to fall back on unless the rule gives it that. The docs say what was measured.

**The store filled after 55 minutes,** which was my sizing: it had 240 GB, and the run kept five checkpoints of 33 GB, since two were held for steps not yet cleared. The job lost four minutes, went on by itself, and lost no step. Until then its share was 38.5%.

**Steps 57 to 63 replayed to the same digests** in lockstep, on 16 hosts with two stages and TP 4. In the run they had met a silent loss of three hosts with the leader, and a join of six.

## The recipe, and backups that made a queue longer

With AdamW, no delay and 96 rows, 6 to 14 hosts delivered 48.7% in 24 minutes. Steps 3 to 6 took far longer than later ones, and computed 132 to 166 leaves for their 96.

A leaf's frames had over 1 GB in those steps, and one owner had nearly half of its time stolen. Frames reached it up to a minute late. The leader took each such leaf for late, and gave it to another host, whose frames joined the same queue.
Some leaves were computed five times. The simulator had no links that queue, so no test had shown it.

Now a computed leaf gets no backup while most hosts are late with theirs and totals still grow. If only a few senders are late, or nothing moves, backups come as before.

| | Before | After |
|---|--:|--:|
| toy hosts with one slow link: leaves repeated in two steps of 48, on 3 and 4 hosts | 90, 114 | 2, 4 |
| their time, over the link's own | 1.32, 1.38 | 1.06, 1.07 |
| real hosts: leaves computed in steps 3 and 4 | 149, 166 | 101, 106 |
| those steps' seconds | 181, 219 | 128, 129 |
| their share | 31.5% | 42.3% |
| the share of steps 3 to 7 | 37.7% | 40.5% |

The second real run was at commit e9448889, on the same hosts and plan, and I ended it after seven steps. Its hosts were quicker that time, with 6.9 s a row against 8.0, and its silent loss took the leader too. So the last line's gain is within the noise.
All seven digests were equal. Its memory peaked at 22.6 GiB against 25.6, after [the fix of a third state](checking-0.7.0.md). A first start of it failed, on a store that I hadn't emptied.

Hosts still waited for weights for a fifth of their time. They had no room for a sum, so each leaf's gradient travelled alone, and **parcels have yet to run on real hosts.**

## Against the reference

`samebits reference`, in one process, printed the same digests as the fleets on Zen 5. It prints their first eight digits.

| Job | Steps | The reference's processor | Digests |
|---|---|---|---|
| the hour's | 1 to 3 | 32 Zen 3 vCPUs, at 7 minutes a try | 06e63b44, c343e0e9, 9ba301ad |
| the same | 1 | 6 Ice Lake vCPUs | 06e63b44 |
| the recipe | 1 and 2 | 30 Ice Lake vCPUs | 3a5a8bc9, f7cab0a0 |

## The lines

Set the machines up as in [fleet-on-one-machine.md](fleet-on-one-machine.md#the-lines-for-the-real-fleet), and use that page's lines 1, 3 and 5 with these values.

| Run | `JOB`, beside `--set layout.link_gbit=2.4 --set schedule.warmup=10 --set train.gradients=integer` | `benchmarks.spot.machine` | START, s after the launch |
|---|---|---|--:|
| the hour | `train.precision=int8-max optimizer.kind=muon train.delay=1 train.batch=24 checkpoint.keep=3` | `--seed 70 --changes 15` | 360 |
| 0.6.0 | the same in `int8-full`, with line 4 | the same | 350 |
| the recipe | `train.precision=int8-full train.batch=96 train.ramp=[[2,8]] checkpoint.keep=2` | `--seed 71 --changes 6` | 450 |
| 9B | `--config benchmarks/targets/llama-9b.toml`, and `train.ramp=[[2,8],[4,12]]` | `--hosts 64 --seed 72 --changes 8 --half-at 1920` | 1,330 |

Each key takes its own `--set`. The 9B job began on 24 hosts with `--min-hosts 24`, and the others were launched 1,010 s later. I put their real starts into the files' lives.

```sh
samebits replay s3://runs/nine --from 3 --to 3 --scratch s3://runs/replay --min-hosts 24 \
    --set checkpoint.sums=false --set cluster.watchdog=1800 --set layout.link_gbit=2.4
samebits replay s3://runs/hour --from 57 --to 63 --scratch s3://runs/replay --min-hosts 16 --tp 4 \
    --set checkpoint.sums=false --set checkpoint.seconds=100000 --set layout.link_gbit=2.4
```

The cluster was held for 95 minutes and cost 945 core-hours, and the reference's machine 20 more. Both were given back.
