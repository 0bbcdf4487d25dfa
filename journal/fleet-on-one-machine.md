# Timing the fleet's step on one machine

The fleet's step had run only in tests. The real fleet costs about 2.5 core-hours a minute, so the measuring had to be ready first, and the step's worst gaps found here.

## What was wrong with the benchmark

`benchmarks.spot` said that release 0.6.0 keeps 84 to 88% of its time, and a real fleet then delivered 37% of its solo rates. There were three causes.

- It reported time kept, which a slow calm step flatters. It never timed a host alone.
- Its job had AdamW, no delay, a full save of 30 s, and many leaves for each host.
- It and `benchmarks.network.shares` had an account each, and both took a change of hosts for a new generation.

Now hosts run the real fleet's command, `benchmarks.network.target join`, and both fleets share one plan and one report (`benchmarks/spot/account.py`).

- **The delivered share** runs from the last commit before the first change to the last commit. A host is alive from its launch until it is taken, whatever it does with a notice.
- **A change's steps** run from its beginning until two steps after the first commit that follows its end. Changes with no whole step between them are named together.
- **Calm steps** are all the others, after the first three. They are on fleets of several sizes, and a small fleet has a better share, so a cost can be off by part of a step, or negative.
- **A change's cost** is how much sooner the same hosts would have taken its steps at the calm share. A join thus costs what the joiners fail to add. The steps' own times are printed too, and show whether the others were held up.
- Both releases are measured against this release's solo rates, so shares are in the ratio of tokens/s. That credits the step with any gain in the kernels: see below.

## The proportions

| | Real fleet | Here |
|---|---|---|
| model | 2B, 2,560 wide, 26 layers | 49M, 512 wide, 16 layers |
| step | 24 leaves of 2,048 tokens, `int8-full`, Muon, the delay | the same |
| a leaf alone | 15 s on 8 cores | measured on one core. The ratio is the `--speed`. |
| full save, all weights over a link | 105 s, 13.5 s | those over the speed |
| changes and notices | `plan(6, 6, 240, 16)` | the same, over the speed |
| `cluster.timeout` | 15 s | that over the speed, but at least 3 s |

My first guess was a model 768 wide, since Muon's work grows with the width and the passes' doesn't. With AMX its update took a third as long as 24 leaves, so the narrower model is closer.

Some things don't scale, and count for more here: a process's start, the protocol's timers, and Python's time for each shard and frame. A host has one core and no TP, so its update can't overlap its passes. Memory is ample, so 0.6.0 takes no stages and nothing spills to a disk.

## The first runs

One run of each, in this order, at 18e60c72 on 16 of 32 Xeon vCPUs with AMX. The line was `python -m benchmarks.spot --calm 3 --speed 7.32 --no-lose-all --no-compare`, with `--begun-by` 0.6.0's Python, and `--fleet-step` or `--python`.
Shares are all against one solo time, 2.08 s a leaf, which is this release's with all 16 cores busy. Multiply seconds by 7.32 for a real fleet's.

| | The fleet's step | 0.6.0 |
|---|--:|--:|
| delivered share, with a change every 33 or 34 s | 62.7% | 44.1% |
| tokens/s | 7,200 | 5,080 |
| calm share | 78.1% | 57.2% |
| calm step, mean s | 5.6 | 7.5 |
| time kept | 80% | 77% |
| time kept, by `status` | 82% | 80% |
| full saves, s | 17.2, 16.8 | 22.2, 21.7 |
| a notice of 16 s for 3 hosts, s | 3.8 | 1.7 |
| a join of 5, and a notice of 4 s for 5, s | 3.1 + 4.6 | 18.0 |
| a join of 6, 6 silent hosts, and a join of 4, s | 24.2 | 8.5 + 16.1 |
| the longest step, s | 14.3 | 23.3 |
| restarts of all ranks | 0 | 7 |

All 27 steps that both took have equal digests. Other work took up to nine cores anywhere on the machine during the first run, and a sixteenth core that neither fleet needed was 43 to 98% busy. During the second it was mostly under 45%, but full for 30 s near the silent loss.

**That table doesn't show that the step is 1.42 times as fast.** This release's passes are quicker too. Timed together on one core, a leaf took 4.2 to 4.4 s with 0.6.0 and 2.9 s with this release, a ratio of 1.47.
Against its own passes 0.6.0 would have about 65%, so this benchmark doesn't yet reproduce the real 37%. It has no stages, no lack of memory, no stolen time, and hosts of one speed. 0.6.0's slower leaves also make each change weigh less.
The control is this release without `--fleet-step`. One run with `--calm 2` delivered 36.9% and 4,237 tokens/s, with a calm share of 66.8%, but CI crowded all cores meanwhile, and the checkout was updated before its last joins. It has yet to be run on quiet cores.

Not counted: a second run of the fleet's step and a small one, both of which I ended early, and rehearsals on crowded cores. No host of any run failed.

### Where the fleet's step loses time

1. **Calm steps are bound by the processor.** On 12 hosts a step of 5.1 s had 3.1 s of passes and 1.5 s in the host process. 0.6.0 spent 1.0 to 1.3 s outside its passes. In two profiles of a host process, Python had 24 and 32%, Muon's products 33 and 17%, hashes 7 to 8%, and copies 4 to 5%.
   Python's part goes with the number of shards and frames, so it should be small for the 2B model. The owner side is 31% of a step here, and was 11 to 19% on the real fleet.
2. **Six silent hosts of 15 made one step of 14.3 s, and one of 9.7.** In the first, the host process of each survivor used 5.0 s, where 2.2 is usual. The last full save was five steps back, so that is probably heirs going forward through Muon.
   The three changes together cost no less than in 0.6.0. In real seconds that is 177, against a goal of 30 for three silent hosts, though the time-out here stands for 22 s.
3. **Leavers went 3 to 5 s into a notice of 16 s.** Without `cluster.notice` they don't know how long they have. Their idle time, about 36 host-seconds, is about all that this change cost.
4. **Joiners were in the log 5 to 8 s after their launch.** That is the process's start, which doesn't scale. The others' steps took 6.1 and 6.8 s meanwhile, as usual.
5. **The solo rate depends on the neighbours.** A leaf took 2.05 s with 16 cores at it, about 1.45 s on one, and 1.55 s in the job on 12. Against the last, the shares above would be a quarter lower.

I fixed none of these. A mistake in my own account showed here: a commit that was under way at the silent loss made the next join pay for it.

## The real job gets the step

With `IS_READY`, `choice.serves` is true for the 2B job on 6, 9, 12 and 15 hosts of 8 cores with 30 GiB free. A leaf has 25.5 TFLOP and 12,600 operations a value, where the limits are 2 and 6,000.
Every host gets TP 8, one replica, one thread a rank, two working copies and no recomputation.

| Hosts | Weights, GiB | Activations | Owner | Spool | The rest |
|--:|--:|--:|--:|--:|--:|
| 6 | 7.5 | 3.2 | 14.4 | 1.3 | 2.0 |
| 9 | 7.5 | 3.2 | 12.2 | 3.4 | 2.0 |
| 12 | 7.5 | 3.2 | 11.2 | 4.5 | 2.0 |
| 15 | 7.5 | 3.2 | 9.9 | 5.8 | 2.0 |

That plans 28.4 GiB on each. A leaf's frames are about 1.2 GB, and a host keeps those of two or three leaves a step for two steps, so the spool may reach the disk. No run here does that.

## The lines for the real fleet

Start 16 hosts of 8 cores, and a store as before: ten machines of 2 vCPUs with one MinIO, dummy keys, `MINIO_CI_CD=1` and `MINIO_STORAGE_CLASS_STANDARD=EC:0`. Give each host its `AWS_ENDPOINT_URL` and those keys.
Hosts need distinct hostnames and clocks that agree. Install this release with `[s3]` for the Python `$NEW`, and 0.6.0 for `$OLD`. Run everything in this release's checkout. `$I` is the host's index, from 0.

```sh
JOB="--set train.precision=int8-full --set train.gradients=integer --set optimizer.kind=muon --set train.delay=1
     --set train.batch=24 --set schedule.warmup=10 --set layout.link_gbit=2.4 --set checkpoint.keep=2"
JOIN="-m benchmarks.network.target join $JOB --interface eth0"

# 1. On all hosts at once.
$NEW -m benchmarks.network.target solo $JOB > solo-$I.out

# 2. On hosts 0 to 11. Release 0.6.0 begins the new release's run, so that both have one spec.
$OLD $JOIN --run s3://runs/new --min-hosts 12 --until 1 > begin-$I.txt

# 3. On all hosts, in the background, with one START: the Unix time 480 s from now. It ends 1,440 s after that.
$NEW -m benchmarks.spot.machine --index $I --start $START -- env PYTHONPATH=$PWD/benchmarks/timeline/hook:$PWD \
    $NEW $JOIN --run s3://runs/new --min-hosts 6 > new-$I.out 2>&1

# 4. The same for 0.6.0, with a new START.
$NEW -m benchmarks.spot.machine --index $I --start $START -- $OLD $JOIN --run s3://runs/old --min-hosts 6 > old-$I.out 2>&1

# 5. On one host, while the store is up. Then gather the files.
$NEW -m benchmarks.network.target log s3://runs/new > new-log.out
$NEW -m benchmarks.network.target log s3://runs/old > old-log.out
$NEW -m benchmarks.network.shares solo-*.out old-*.out
$NEW -m benchmarks.network.shares solo-*.out new-*.out --against old-log.out
```

- The hook records what `python -m benchmarks.timeline` reads. [real-2b-fleet.md](real-2b-fleet.md) has the results. A fleet's generation prints lines such as "9 hosts from 125.0 s in", and no table of stages.
- Line 2 took about 225 s when the real fleet last took a first step and saved it. Without it the specs differ, and so do the digests: the control run shared none with 0.6.0.
- The first START was 310 s after the launch, which left one calm step. With 480 s there should be four. Lines 3 and 4 then take 32 minutes each, or about 160 core-hours together with the store.
- A stall that lasts to the end of the run isn't in the share. Check that the report's seconds are near 1,440.
- **Time 0.6.0 alone too, and give its report those files.** Its 37% was against its own solo rates, and its kernels are slower. `solo` uses a release's own modules, so run line 1 with `$OLD` in 0.6.0's checkout. That line wasn't rehearsed.

All five were rehearsed on one machine, with four hosts, a model 128 wide, `--speed 20`, a directory for the store, and line 2 before both runs. The leader was among the silent hosts, and the 55 steps that both runs took had equal digests.
The benchmark runs lines 2 to 5 against MinIO, without `benchmarks.spot.machine`. No line has run with eight ranks a host.
