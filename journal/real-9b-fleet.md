# The 9B job on a real fleet

## The questions

One machine holds only three such hosts, and the job needs twenty.

1. Does it take eight steps through joins, notices, silent losses and the loss of half, with no kill for memory?
2. What share of their solo rates do the hosts deliver, and what does the loss of half cost?
3. Does a step that met a fault get the same digest in another layout?

## The run

It was made once, at commit 72f5bbfc, with `benchmarks/targets/llama-9b.toml`: `int8-max`, integer sums, Muon, the delay, spot checks and rows of 8,192 tokens.
The hosts had 8 Zen 4 vCPUs, 31 GiB and 24 GB of free disk, and 16 machines of 2 vCPUs ran one MinIO. Alone, the hosts took a median of 245 s a row (161 to 335).

A leaf costs 0.75 core-hours, and 706 were left. So a step had 72 rows in place of 128, after a ramp of 8, 8 and 48. The run began on 32 hosts, since most hosts idle through the first two steps.

| Step | Committed, s after the launch | Hosts | Loss | What it met |
|--:|--:|--:|--:|---|
| 1 | 1,004 | 32 | 12.53 | two tries, and the initial save, which took 404 s |
| 2 | 2,014 | 64 | 12.54 | two tries, a silent loss of 3, their return, and a join of 32 |
| 3 | 2,204 | 64 | 12.37 | the same, since it was open beside step 2 |
| 4 | 3,241 | 59 | 12.10 | a notice of 30 s for 5, a join of 2, a silent loss of 5, joins of 5 and 1, and a notice of 120 s for 3 |
| 5 | 3,380 | 59 | 11.63 | the same |
| 6 | 4,724 | 30 | 11.32 | a silent loss of 29 of 59 |
| 7 | 5,573 | 30 | 12.57 | nothing |

**It took seven steps, not eight.** The budget could pay for step 8 or for a replay, and I chose the replay.
All seven were in one generation. No process was killed for memory, though a host used 29.8 GiB during the rebuild of half, where the planner allows 29.0.

The loss jumped in step 7, and the gradient's norm went from 7.8 to 16.8 and 64 in steps 5 to 7. I take that for an overshoot, from a warm-up of ten steps with late gradients on drawn tokens, but nothing here shows it.
Step 7's weights were fetched before the loss of half, so that loss can't be the cause.

| | Mean hosts | Delivered share | Tokens/s |
|---|--:|--:|--:|
| steps 4 to 7, from commit to commit | 41 | 49.8% | 701 |
| the same seconds, counting only the parts of leaves that lie in them | 41 | **47.5%** | 667 |
| steps 4 and 5, from step 4's first leaf to step 6's | 59 | **47.1%** | 961 |
| 1,230 calm seconds after the rebuild, in which no host lacked a leaf | 30 | 71.9% | 736 |

The first line is flattered by 134 s of step 4's leaves, which ran before step 3's commit. **The least acceptable share, 50%, is missed,** as is the goal of 70%.
At 47%, 256 such hosts would train 4,100 tokens/s, or 4.9B tokens in two weeks. At the calm 72% it would be 7.5B. The target's 10B would take 95% of these hosts' solo rates, so it needs faster hosts too.

| Change | What it cost |
|---|---|
| a joiner's start, until it had the weights | 66 to 152 s of its own time, and 95 to 137 when 32 came at once |
| a notice of 30 or 120 s | the leavers' leaves in hand. No other host's leaf was lost. |
| a silent loss of 3 of 32 | Heirs had the states after 37 s. But 17 of the other hosts' 21 leaves of step 3 were computed again. |
| a silent loss of 5 of 61 | 48 s, and 20 leaves |
| the loss of half | 202 s, and 26 of the survivors' 30 leaves. That is about 350 s of their time: under their step of 800 s, but over the goal of 120. |

## The replay

**Step 3 got the same digest, 4b2739e3320be480, in another layout.** In the run it had TP 8 on 32 to 64 hosts, lost 3 owners and 17 leaves, and had totals handed to joiners.
The replay had 26 calm hosts with TP 4 and two threads a rank, at commit 2056af1b. It took the fleet's step too, so nothing has compared that step with lockstep or the reference at this size.

It took 1,202 s and 80 core-hours: 291 s to load the base and two increments, until 380 for the weights, until 1,125 for 48 leaves, and the rest for the update. A host used at most 27.3 GiB, and 16 GB of its disk.
I would rather have replayed step 6, which lost half of the hosts. That would have left two minutes of the budget, for a try that couldn't be repeated.

The cluster was held for two hours, and cost 673 core-hours.

## Where the time goes

This is the largest size that the budget allowed. The tables are from `python -m benchmarks.timeline`.

**Steps 4 to 7 took 3,369 s. The limit is 1,680 s:** their rows over the solo rates of the hosts that were alive, with nothing for recomputation, the update or the traffic. That is twice the limit.
The solo rate is itself about 40% of the processor's int8 peak ([fleet-memory.md](fleet-memory.md)).

| Seconds after the commit before, mean of steps 4 and 5 | Half of the hosts | 90% | The last | The tail |
|---|--:|--:|--:|--:|
| its last leaf is computed, backups included | 160 | 453 | 534 | 81 |
| its totals are whole | 466 | 501 | 523 | 22 |
| they are in the store | 468 | 503 | 524 | 21 |
| its updates are prepared | 538 | 548 | 576 | 28 |
| it hears of the commit | 588 | 588 | 588 | 0 |
| it has the new weights | 630 | 635 | 656 | 21 |

A leaf took 336 s, and the slowest 1% took 488. Two steps overlap, so the next table covers all of the time, and not only that up to the 90%.

| Of the hosts' time | Steps 4 and 5 | Step 6 | Step 7 | Of the cores' time | Steps 4 to 7 |
|---|--:|--:|--:|---|--:|
| in a leaf that counted | 63.8% | 72.8% | 68.5% | passes, with their coding | 71.7% |
| in a leaf whose frames were lost | 11.0% | 19.1% | | sums, updates, rebuilds and weights | 5.7% |
| in a leaf when the host was taken, or the run ended | 5.1% | 7.3% | 6.0% | the kernel and the tunnel | 4.0% |
| waiting for the commit, with no leaf left | 11.1% | | 4.9% | stolen by other tenants | 5.7% |
| waiting for weights | 5.2% | | 19.2% | waiting for the disk | under 0.1% |
| starting, leaving, between leaves, and in backups | 3.9% | 0.7% | 1.2% | idle | 12.9% |

A host sent 28 MB/s, of a link of about 300. Its disk read 14 MB/s and wrote 27.

**Why the last were last.** In three steps the last leaf was over 1.2 times slower than the others, and in step 4 it had been given out again. Where I looked, the slow hosts had 20 to 45% of their time stolen.

## What it showed, and what was changed

None of these changes has met a fault on real hosts. A small job with the same proportions, or a simulation, gave their gains.

| Seen | Cause | Change |
|---|---|---|
| Each silent loss cost up to a leaf of the whole fleet. | Senders had given up delivered frames before any total was saved. Their share of the disk was under 1 GB, since all else was reserved at its peak. Less than 10 of the 20 GB were usually in use. | Frames use whatever is free, and owners are warned first. 2.2 leaves a loss became 0.1 ([fleet-disk.md](fleet-disk.md)). |
| A leaf whose frames were lost ran to its end. | Nothing stopped it. | It stops. |
| In step 7, 21 of 30 hosts idled for up to 470 s, though step 8 was open. | They had no room for the weights' differences, and only a claim would have moved their copy on. | An idle host moves on by itself. |
| All hosts got new weights 24 to 57 s after a commit. | Owners with stolen time each sent a difference 63 times. | Other hosts serve a late one. This isn't timed ([calm-step.md](calm-step.md)). |
| A second try's 8 leaves went to hosts that had never been timed, and took 435 s where the known hosts took 257 to 326. | No time counted as the shortest. | It doesn't, and backups go by a leaf's progress. |

**My wrong guesses.** I expected saved totals to hide a silent loss, since the small tests had room for their frames. I expected a leaf to take 1.14 times the solo time, as on a host alone, and it took 1.38 times.
And I expected step 2's second try to begin at once, but step 3's leaves had taken the hosts.

## What stands in the way

1. **A leaf in the fleet takes 1.38 times the solo time,** which caps the share at 72%. Recomputation is about half of that, and the rest is the owner's work, the tunnel and stolen time. So the goal of 70% needs hardly any fault to cost anything, or more memory.
2. **A lost host's leaf in hand** is 5 to 7% at this rate of changes, and only shorter rows would cut it.
3. **72 rows on 59 hosts** leave no slack for a leaf that is given out late. The job's own 128 should hide most of the 11% that waited for commits.

If the changes above remove the lost frames and the waits for weights, steps 4 and 5 would have had about 59%. That is worked out, not measured.

Two figures that users see were wrong here. `status` said that 96% of the time was kept, because step 1 counted as calm. That is [mended](after-the-real-fleets.md#the-time-kept).
`plan` expected 1,210 s a step on 30 hosts, where calm hosts took 800, and has been [fitted again](planning-a-fleet.md#the-9b-run).

## The lines

Set the machines up as in [fleet-on-one-machine.md](fleet-on-one-machine.md#the-lines-for-the-real-fleet). `$NEW` is a Python with this release and `[s3]`, and `$I` is the host's index.

```sh
JOB="--config benchmarks/targets/llama-9b.toml --set train.batch=72 --set train.ramp=[[2,8],[3,48]]"

# 1. On each host, before it joins. It takes about three minutes.
$NEW -m benchmarks.network.target solo $JOB > solo-$I.out

# 2. On hosts 0 to 31 at once, and on the others 1,850 s later. START is 2,050 s after the launch.
PYTHONPATH=$PWD/benchmarks/timeline/hook:$PWD $NEW -m benchmarks.spot.machine \
    --hosts 64 --seed 28 --changes 6 --half-at 1440 --index $I --start $START -- \
    $NEW -m benchmarks.network.target join $JOB --run s3://runs/nine --interface eth0 \
    --min-hosts 24 --last 8 --linger 20 > new-$I.out 2>&1

# 3. On one host, at the end.
$NEW -m benchmarks.network.target log s3://runs/nine > new-log.out
$NEW -m benchmarks.network.shares solo-*.out new-*.out
$NEW -m benchmarks.timeline solo-*.out new-*.out

# 4. On 26 hosts, once `status` says that the run is down.
$NEW -m samebits replay s3://runs/nine --from 3 --to 3 --scratch s3://runs/replay \
    --min-hosts 26 --tp 4 --address eth0 --set cluster.watchdog=1800
```

- I paused and restarted the first three silent hosts by hand, and put their times and the late hosts' into the files' lives before line 3.
- The store held about 230 GB after step 5, of which 147 are the initial state. A second full save wouldn't have fitted, so end the hosts with `--last`, and not with `--until`.
- A host keeps its first shape. The first 32 thus recomputed about 5% more than hosts that begin among 64.
