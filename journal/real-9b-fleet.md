# The 9B job on a real fleet

Nothing here has run on more than one real host. Figures are worked out from that host's ([fleet-memory.md](fleet-memory.md)), unless they are called measured. 64 hosts and their store cost nine core-hours a minute.

## The questions

One machine holds only three such hosts, and the job needs twenty.

1. Does it take eight steps through joins, notices, silent losses and the loss of half, with no kill for memory?
2. What share of their solo rates do the hosts deliver, and what does the loss of half cost?
3. Does a step that met a fault get the same digest in another layout?

## The smallest run that answers them

The lines below cost over 1,000 core-hours, and about 550 can be spent. Nearly all of that is leaves, at 0.7 core-hours each, so the run has 72 rows a step in place of 128.
It begins on 32 hosts, since most hosts idle through the first two steps. The other 32 join for step 4.

## The start

A leaf takes L seconds. That is 305 to 313 on Zen 4 (measured), and may be about half of it on Zen 5.

| | Seconds from the launch | With L = 305 |
|---|---|--:|
| initial states, and every host's weights | 90 | 90 |
| the initial full save, at 400 to 300 MB/s | 30 + 370 to 490 | 400 to 520 |
| step 1: two tries and the update | 120 + 2 L | 730 |
| step 2, and step 3's leaves beside it | 150 + 4 L to 5 L | 1,370 to 1,680 |
| step 3 | about 190 + 5 L | 1,720 |
| each later step of 128 rows, on 64 hosts; on 32 | 40 + 2 L; 70 + 4 L | 650; 1,290 |

**The initial save is not on the critical path.** I had expected it to be, but step 1's two tries hide it while L is over 140 to 200 s. A quicker host would wait for it, once in a run, so "no step waits for a full save" still has that exception.
The path is the four tries, one after another, whatever their rows. No leaf of step 2 is given out before step 1's commit any more, so none is thrown away.

| Option | Leaves' times until step 3 is committed |
|---|---|
| 128 rows from the start | 10 |
| a ramp of 56 rows, as it was | 6 |
| **a ramp of 8 rows:** the other 56 hosts take step 3's leaves during step 2's tries | 5, and step 4's leaves fill the last |
| step 2's tries beside step 1's | Not built. Neither try reads the state's quanta, so no bit would change. But a try's name has their hash, and every check of a working copy compares it. It would save up to 2 L, once in a run. |

The fleet thus idles for most of the first 730 s, which costs 110 core-hours. To start with fewer hosts would save half of that, but a host keeps its first shape, and one for 32 hosts recomputes 5% more.

## The store

| GB | Through step 8 | Through step 10 |
|---|--:|--:|
| the initial state | 147 | 147 |
| increments of 10, and up to 20 for the first two | 100 | 120 |
| saved totals: two files for each shard, of 1.1 bytes a value | 20 | 20 |
| files that a lost owner or leader wrote, and another wrote again | 15 | 15 |
| **all** | **282** | **302** |

**So 350 GB is safe for this run, with no change of rule.** Its replay needs more, as told below. A fleet makes no timed saves, and the store's limit of bytes allows the first interim one after step 10 to 12, as increments have 8.5 to 10 GB. `checkpoint.keep` plays no part until then.
A second full save would not fit, since the first base stays until that is committed. These would begin one:

- `--until`, the run's last step, or an amendment. So end the hosts with `--last`, which kills them.
- A file that the store has lost, or a void.
- A generation that leaves the fleet's step, as on fewer than about 20 hosts. `--min-hosts 24` has them wait.

A long run can't fit 350 GB. Two bases and the twelve increments between them are 414 GB, and spot checks and `checkpoint.keep` hold more bases. I didn't make bases rarer for a small store: each further increment costs every heir of a loss of half 9 s.

## The loss of half

Each survivor rebuilds 140M values. With k increments after the base:

| Cost | Seconds | Can leaves hide it? |
|---|--:|---|
| all heirs read 74 + 5 k GB, at 400 MB/s | 185 + 13 k | Yes. The two open steps have at least four leaves left for each survivor. |
| Muon and the update again, at the real host's 75 core-seconds | 9 k, or twice that with half of the time stolen | No, but a slow heir's extra time is hidden too. |
| leaves that the lost hosts had in hand, at half a leaf for each survivor | L / 2 | no |
| leaves that neither a spool nor a saved total has | 0 to L | no |

At step 7, that is 210 s or more. **So expect it to be within one step, but over the goal of 120 s.** The leaves in hand alone are over that. The delivered share counts them as the lost hosts' time.

## The lines

Start 64 hosts of 8 vCPUs and 31 GiB, and 16 of 2 vCPUs for one MinIO, set up as in [fleet-on-one-machine.md](fleet-on-one-machine.md#the-lines-for-the-real-fleet). `$NEW` is a Python with this release and `[s3]`, and `$I` is the host's index. Run everything in this release's checkout.

```sh
JOB="--config benchmarks/targets/llama-9b.toml"

# 1. On all hosts at once, while the store starts. It takes about three minutes.
$NEW -m benchmarks.network.target solo $JOB > solo-$I.out

# 2. On all hosts at once, in the background, with one START: the Unix time 190 + 5 L seconds from now.
PYTHONPATH=$PWD/benchmarks/timeline/hook:$PWD $NEW -m benchmarks.spot.machine \
    --hosts 64 --seed 19 --changes 10 --half-at 2400 --index $I --start $START -- \
    $NEW -m benchmarks.network.target join $JOB --run s3://runs/nine --interface eth0 \
    --min-hosts 24 --last 8 --linger 20 > new-$I.out 2>&1

# 3. On one host, once step 8 is in the log. Then end line 2 everywhere, and gather the files.
$NEW -m benchmarks.network.target log s3://runs/nine > new-log.out
$NEW -m benchmarks.network.shares solo-*.out new-*.out
$NEW -m benchmarks.timeline solo-*.out new-*.out

# 4. N is the first step that met a silent loss. Make room in the store, as below.
#    Then on all 64 hosts, once `status` says that the run is down:
$NEW -m samebits replay s3://runs/nine --from $N --to $N --scratch s3://runs/replay \
    --min-hosts 64 --address eth0 --set checkpoint.every=1000 --set layout.link_gbit=2.4 > replay-$I.txt 2>&1
```

That plan has notices of 120 s for 4 and 3 hosts, and of 30 s for 4 and 1. Six go silent after 321 s, which should be in step 4. Five joins bring 17, and then 31 of 63 go silent.

- L is about 1.14 times line 1's `row_seconds`. With quicker hosts, take `--changes 6 --half-at 1300`, or the run would end before the loss of half.
- **Check in the first minute that the first generation has all 64 hosts,** since its shapes are for life. If it has far fewer, start again under another name.
- **Line 4 first saves step N - 1 in full,** which is 147 GB more. So either have 450 GB, or delete the run's `cluster/totals/` and its increments from step N on. For N = 4 that leaves 345 GB in use. The run can't be resumed after that, so fetch line 3's output first.
- **End line 4 once it prints `step N ... equal`.** It then begins another full save, for which there is no room.
- A replay takes the other step, with stages. `plan` gives it nine, 28.6 GiB a host, and 700 s. On 32 hosts that is 16 stages and 1,750 s. It first reads the base and N - 1 increments, in about 500 s.

| With L = 305 | Minutes | Core-hours |
|---|--:|--:|
| line 1 | 3 | 27 |
| steps 1 to 3 | 29 | 260 |
| until the loss of half, in step 7 | 40 | 360 |
| the rest of step 7, and step 8 | 33 | 300, or 160 if the lost machines are given back |
| the replay | 21 | 190 |

`--set train.batch=64` in `JOB`, with the quicker plan, would about halve the last three rows. But a host then has one leaf a step, so a slow one costs more of the share.

## The rehearsal

All four lines ran once on one machine against MinIO, with eight hosts of one rank, 5.5M parameters, `--seed 4 --changes 6 --speed 30` and `--last 10`. Its leaves needed `benchmarks/spot/quick_leaves`.

- It took ten steps, and made no full save but the first. Steps 3 and 4 took as long as later ones, so the ramp brought no second try.
- Step 5 met every kind of loss and two lost leaders, and took 70 s, since the time-outs weren't 30 times shorter too. Two hosts replayed it with two stages and TP 2, to the same digest.
- Its increments took 0.9 times a full save's room on the disk. At 9B that would be 135 GB in place of 120, and 317 in all.
- I had missed that a replay saves the state from which it starts.

No line has run with eight ranks a host, or with the whole model.
