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
- Both releases are measured against this release's solo rates, so shares are in the ratio of tokens/s.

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

RESULTS

## The real job gets the step

With `IS_READY`, `choice.serves` is true for the 2B job on 6, 9, 12 and 15 hosts of 8 cores with 30 GiB free. A leaf has 25.5 TFLOP and 12,600 operations a value, where the limits are 2 and 6,000.
Every host gets TP 8, one replica, one thread a rank, two working copies and no recomputation.

| Hosts | Weights, GiB | Activations | Owner | Spool | The rest |
|--:|--:|--:|--:|--:|--:|
| 6 | 7.5 | 3.2 | 14.4 | 1.3 | 2.0 |
| 9 | 7.5 | 3.2 | 12.2 | 3.4 | 2.0 |
| 12 | 7.5 | 3.2 | 11.2 | 4.5 | 2.0 |
| 15 | 7.5 | 3.2 | 9.9 | 5.8 | 2.0 |

That plans 28.4 GiB on each. A leaf's frames are about 1.2 GB, and a host keeps those of two or three leaves a step for two steps, so the spool will reach the disk. No run here does that.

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
PYTHONPATH=$PWD/benchmarks/spot/switch $NEW -m benchmarks.spot.machine --index $I --start $START -- \
    $NEW $JOIN --run s3://runs/new --min-hosts 6 > new-$I.out 2>&1

# 4. The same for 0.6.0, with a new START.
$NEW -m benchmarks.spot.machine --index $I --start $START -- $OLD $JOIN --run s3://runs/old --min-hosts 6 > old-$I.out 2>&1

# 5. On one host, while the store is up. Then gather the files.
$NEW -m benchmarks.network.target log s3://runs/new > new-log.out
$NEW -m benchmarks.network.target log s3://runs/old > old-log.out
$NEW -m benchmarks.network.shares solo-*.out old-*.out
$NEW -m benchmarks.network.shares solo-*.out new-*.out --against old-log.out
```

- Leave out the `PYTHONPATH` once `IS_READY` is gone, and delete that folder and `--fleet-step`. A fleet's generation prints lines such as "9 hosts from 125.0 s in", and no table of stages.
- Line 2 took about 225 s when the real fleet last took a first step and saved it. Without it the specs differ, and so may the digests.
- The first START was 310 s after the launch, which left one calm step. With 480 s there should be four. Lines 3 and 4 then take 32 minutes each, or about 160 core-hours together with the store.
- A stall that lasts to the end of the run isn't in the share. Check that the report's seconds are near 1,440.
- `solo` uses this release's modules, and doesn't run on 0.6.0. For that release's own rate, run the same line in its checkout.

All five were rehearsed on one machine, with four hosts, a model 128 wide, `--speed 20`, a directory for the store, and line 2 before both runs. The leader was among the silent hosts, and the 55 steps that both runs took had equal digests.
The benchmark runs lines 2 to 5 against MinIO, without `benchmarks.spot.machine`. No line has run with eight ranks a host.
