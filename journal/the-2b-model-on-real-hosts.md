# The 2B model on 16 and 64 real hosts

All runs used `python -m benchmarks.network.target`, on Zen 5 virtual machines whose network is a tunnel on their own cores. The store was MinIO with
no parity. Other jobs of ours ran at the same time on up to 650 more vCPUs, probably of the same physical machines. Release 0.1.0 took 69 s a step
early on, and 101 to 128 s an hour later. So only neighbouring runs compare.

## What each change gained

Sixteen hosts of 8 vCPUs, batch 30, one run each, in this order. Steps after the first.

| Code | Spec and layout | Steps, s | Bytes a parameter | GiB |
|---|---|---|--:|--:|
| 0.1.0 | bf16; TP 8, micro-batch 1 | 74.5, 69.3, 65.7 | 5.5 | 27.1 |
| with ZeRO-2, weight differences and work stealing | bf16; TP 4, two replicas a host | 52.1, 50.0, 49.6 | 3.7 | 22.4 |
| the same | bf16 gradients too; TP 8, micro-batch 2 | 47.0, 45.4, 43.9 | 1.9 | 20.2 |
| with layers handed over | int8, bf16 gradients | 32.9, 30.3, 35.5, 33.9, 31.8 | 1.6 to 2.3 | 23.8 |
| the same | bf16; TP 8, micro-batch 2 | 54.0, 52.3, 58.7 (traced) | 3.9 | 26.3 |

The first three changes landed together, so their own gains on real hosts are unknown. Their entries have what one machine showed.
Every run of a spec had the same digests, in every release and layout.

**Handing layers over gained nothing that we could see at batch 30.** It brought the median host near the ideal, but in each step a host or two
were about 30% late, and the step waits for them. A split that is decided before the step can't help that. The next design must move work within a step.

The roofline: alone, a host took 15.4 to 23.1 s a row in 0.1.0's bf16, and 9.0 to 14.3 s in int8. That makes the ideal step 34 s and 21 s. Beside its traffic a
host is about 15% slower, and the slowest host costs another quarter.

## Against the goals

| | Goal | Measured |
|---|--:|---|
| bf16, same bits | 1.5x | 1.39x early on, before layers were handed over; [the alternated runs](#alternated-with-010) came later |
| the fastest spec | 2.5x | 2.1x against 0.1.0's early run, and more in the alternated runs |
| share of the solo rates, four rows a host | 85% | 76%: 60.2, 58.4 and 56.6 s against an ideal of 44.3 |
| bytes a parameter | 3 | 1.9 |
| one of 16 lost, three rows a host | 1.1x | not measured after a loss. With all 16 and saves running, 44 to 56 s against an ideal of 33 |
| one host at half speed | 1.1x | not measured on real hosts |
| memory with one row | 14 GiB | 13.4 to 14.1 GiB, and up to 15.2 after recoveries |
| from a loss until steps run | 20 s | 53 s: 2.5 to notice and 51 to load. The hosts [dropped their shards before loading](recovery-from-memory.md#on-real-hosts-it-didnt-work) |
| `plan` | 15% | 56.5 s for 58.4 at batch 64, which it wasn't fitted to |
| 64 hosts for 20 steps, through a loss and a pause | | 13 steps and the loss; no pause |

## Alternated with 0.1.0

The three jobs took turns, three times, at batch 30 with no saves, while our other jobs loaded the machines. That hurts most the job that sends most.
Each figure is the median of two to four steps after the first.

| | Step in each round, s | Slowest, s | Times 0.1.0 | Bytes sent a parameter | GiB a host |
|---|---|--:|---|--:|--:|
| release 0.1.0, bf16 | 115, 110, 82 | 128 | | 5.5 | 26.5 |
| bf16 | 72, 59, 47 | 72 | 1.6, 1.9, 1.8 | 2.5 to 4 | 22 to 25 |
| int8, with bf16 gradients | 36, 36, 38 | 43 | 3.2, 3.1, 2.2 | 1.9 | 21 |

In the first round the bf16 job restarted twice, when connections between live hosts timed out.

## Sixty-four hosts

Each had 16 ranks on 4 vCPUs and 15.7 GiB. The job was int8 with bf16 gradients, at batch 60.

**The first try saved nothing.** With 1,008 uploads open, some failed after 30 s, we think because MinIO left them unread. A job now has 128 open. Earlier, on 16 hosts,
one such failure was never retried, because the store's patience was counted from the request's start. It now counts from the first failure.

The second try, by generation:

| | Hosts | What happened |
|--:|--:|---|
| 1, 2 | 63, 64 | Connections to one host timed out in step 1, twice. It was quarantined. |
| 3 | 63 | Steps 1 and 2, and a save in 47 s when that host came back. |
| 4 | 64 | Steps 3 to 7: 87, 70, 66, 68 and 58 s. A host was destroyed during the save of step 7, and was given up 15 s later. |
| 5 | 63 | 93 s to start and load, then step 3, equal. We then ran `samebits trace` on a host with about 1 GiB free, and it and a rank were killed. |
| 6 | 63 | Steps 3 to 7, all equal to generation 4's. Step 7 was saved, and steps 8 to 13 took 58 to 74 s. Then a rank was killed with SIGKILL. |

We stopped there, for want of machine time. The last kill was probably for memory: `plan` said 13.0 GiB, and the host that we watched had reached 15.2.

## What was open after those runs

- **Memory after a recovery** is about 0.9 GiB higher than before it, and `plan` is 2 GiB short with 16 ranks a host. On a host that is sized by `plan`, that kills ranks.
- **"Connection timed out" between live hosts,** four times, in the first two steps of a generation. On 16 hosts, both ranks that were lost were on the two hosts
  with the most stolen CPU time. 0.1.0 had none in the runs beside them. A guess, unconfirmed: touching new memory stalls a rank's network thread for longer than
  the 16 s after which TCP gives up on a closed window.
- **A generation's first step** takes 1.5 to 2 times as long as later ones. These machines return freed pages to the hypervisor, and touching them again costs about 1.7 s a GiB.
- **`min_hosts` one under the number of hosts** began the job without the last one in all three tries. Its joining then costs a save and a restart.
- **`samebits trace`** ran out of memory with 1 GiB, on one step of 1,024 ranks.
- After a loss at batch 48, the layout became TP 4 with two replicas a host, which had taken 29 GiB. `plan` had said TP 8 and 25 GiB.

## The last run

The list above led to [counting all memory](counting-all-memory.md), [held copies on disk](recovery-from-memory.md), a probe before a link is given up,
waiting for hosts that are still arriving, and a trace that streams. [Givers' passes](beyond-the-slowest-host.md) and [the int8 tile](int8-products.md) changed too.
We had ten minutes of 16 hosts left for all of it, so there is one run of each job, 0.1.0 didn't run beside it, and no change has its own figure here.

| | Before, on quiet machines | Now |
|---|--:|--:|
| bf16 | 50 s | 46.5, 42.9, 40.2 |
| int8, bf16 gradients | 33 s | 27.4, 25.1 |
| from a loss until every rank has loaded | 53 s, after a loss of power | 16.3, after SIGKILL |
| memory after a recovery, median host | 0.9 GiB more | 0.8 GiB more, with 15 hosts sharing what 16 had |
| links that timed out | four in all runs | none in 11 steps |

Part of the gain may be the machines. A step's slowest host was 7 to 20% over the median, with none of the 30% stragglers that we had
designed for. So this run can't tell whether a noisy day would still cost a quarter. Solo rates weren't measured, so neither was the share of them.

An int8 step ended 1.6 to 4.4 s after its slowest host's compute, and a bf16 step 1.0 to 6.1 s after. That tail is the next thing to look at.
Of the recovery, the last 5 s came after the last byte was read. The benchmark's own figure, 12.2 s, is when one rank began its step, which flatters it.

Still not run on real hosts: 64 hosts for 20 steps with a pause, a host at half speed, a loss at three rows a host, and one row's memory since it was cut.

## The peer

Three of the 26 layers, batch 32, on the 16 hosts, compiled, with bf16 weights and gradients. One or two timed steps each:

| Set-up | Step, s |
|---|--:|
| FSDP2, one rank of 8 threads a host | 46.1 |
| with its collectives written as all-to-alls | 16.7 |
| and two blocks prefetched, on two sockets a peer | 16.2 |
| HSDP, four copies | 23.8 |
| two ranks of 4 threads a host | 24.0 |
| DDP with ZeroRedundancyOptimizer, 100 MB buckets | 152 for its first step, and stopped |

Gloo's own collectives were most of what made the untuned peer slow. The best set-up then ran all 26 layers, one row at a time, on the 16 other machines:
182, 101, 113 and 109 s. Ours took 54, 32, 32 and 30 s there just afterwards, in int8 with bf16 gradients. An earlier try of the peer was stopped before its first step had ended.
