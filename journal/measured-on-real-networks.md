# Measured on real networks

What samebits did on separate machines: through faults, on capped links, and as hosts were added.
Every timed step, redone ones included, had the reference's digest. These are the notes behind
[the benchmarks](benchmarks-of-0.2.0.md#training-across-machines), which also say how to run them.

| Goal | Result |
|---|---|
| 64 hosts of 16 ranks equal the reference through faults | met |
| a step is at most 1.15x compute when transfer is 70% of it | met with even shares in one pass: 1.05 to 1.10x on 2 to 64 hosts, and borderline on 64 equal ones. **Missed with uneven shares or several passes** |
| bytes within 5% of ZeRO's least | met with even shares |
| weak scaling keeps 85% from 2 to 64 hosts | **missed: 62%.** With equal shares and a free network, these cores kept 53% |
| twice PyTorch | **missed** in 10 of 12 cases: 1.1 to 1.6x in fp32, 1.3 to 2.4x in bf16 |
| a slow host gets less work, and a lost one costs no speed | met |

## The machines

They were virtual machines with two vCPUs each, all AMD Zen 5 (EPYC, family 26, model 2), which is the
only processor that was to be had. The store was MinIO on another one. Three things limit what the
timings show:

- **The cores were shared with other tenants.** A vCPU's speed differed by up to a factor of two between
  machines, and changed from step to step.
- **The links were tunnels,** with 60,000-byte packets, a round trip of 1 to 3 ms, and about
  1.4 Gbit/s each way. The tunnel runs on the host's own vCPUs, so most timed jobs used only one.
- **Runs were short:** 12 steps unless stated, of which the first two aren't timed.

Unless stated, the model is `benchmarks/network/deep.toml`, the target's shape at 10M parameters, in
fp32, with 16 rows a host. `tests/frozen` passed on two of these machines, against digests that were
stored on Zen 4.

## Faults

Four hosts trained `examples/tiny.toml` with default settings, so the time-out was 15 s. The seconds
run from the last new step before a fault to the first one after it.

| Fault | What happened | Seconds |
|---|---|--:|
| a host is cut off for 25 s | the rest went on, and it joined again | 16.2 |
| all that one host sends is lost for 25 s | the same | 17.1 |
| the leader is paused for 30 s | another took over; the old one woke and joined as a member | 17.3 |
| a host loses power, and its machine is back at once | the rest went on | 1.6 |
| what one host sends to one other is lost for 45 s | after two failures, one of them was left out | 38.6 |
| a host joins | no step was redone | 0.4 |

Power was also cut, about a second at most after a save was reported, on disks that drop whatever wasn't
synced:

| Store | Power losses | Reported saves lost | `verify` afterwards |
|---|--:|--:|---|
| a directory, under a job on one machine | 6 | 0 | passed |
| MinIO on one drive, with all four hosts losing power too | 6 | 0 | passed |

MinIO can forget the last object that it acknowledged, so samebits
[follows each log entry with another write](../docs/reference/formats.md). MinIO on several drives wasn't tried.

## 64 hosts of 16 ranks

This run trained `examples/demo.toml` (3M parameters) on 1,024 ranks at TP 16, with a batch of 120 rows
of 16 tokens, for 366 steps and 7 redone ones. Sixteen ranks shared two vCPUs, so it shows correctness
and recovery, and not speed. A save came every 3 to 4 s.

[The benchmarks](benchmarks-of-0.2.0.md#on-separate-machines) have the time that each fault cost.

A generation's first step takes 2 to 3 s, since it also makes the ranks' connections.

| | Median step, s | Slowest 1%, s |
|---|--:|--:|
| calm: 143 steps on 64 hosts | 0.63 | 1.32 |
| 55 steps on 63 hosts, after the first loss | 0.63 | 1.65 |
| all new steps, with each recovery counted against the next | 0.66 | 18.2 |

A batch of 120 is two rows on the busiest of 63 hosts or of 64, so that loss cost no speed. The later
generations, of 12 to 47 timed steps each, had medians of 0.64 to 0.73 s on 64 hosts and 0.64 to 0.90 s on 63.

## Overlap

Links were capped at 280 to 420 Mbit/s each way. A step is compared with its slowest host's forward and
backward in that same step, and each figure is one run's median. For even shares, a host's 16 rows were
one leaf (`train.leaf_rows=16`). `plan` was given each run's compute rate and cap, and was not fitted to
any run.

| Hosts | Set-up | Runs | Transfer / compute | Step / compute | `plan` says |
|--:|---|--:|--:|--:|--:|
| 2 | even shares | 1 | 72% | 1.09 | 1.03 |
| 8 | even shares | 1 | 71% | 1.05 | 1.03 |
| 16 | even shares | 2 | 67, 71% | 1.06, 1.06 | 1.03 |
| 32 | even shares | 1 | 70% | 1.06 | 1.03 |
| 64 | even shares | 4 | 60 to 70% | 1.07 to 1.10 | 1.03 to 1.04 |
| 64 | even shares, 38M parameters, 7 steps | 1 | 66% | 1.08 | 1.02 |
| 2 to 64 | even shares, more room on the link | 11 | 36 to 55% | 1.02 to 1.07 | 1.01 to 1.03 |
| 16 | even shares, less room | 1 | 104% | 1.26 | 1.20 |
| 2 to 32 | even shares, bf16 | 5 | 42 to 82% | 1.04 to 1.05 | 1.01 to 1.03 |
| 4 | even shares, model S, 16 steps | 3 | 54 to 68% | 1.09 to 1.14 | 1.07 to 1.08 |
| 4 | forced into four passes | 3 | 47, 56, 65% | **1.20, 1.33, 1.39** | 1.21, 1.30, 1.39 |
| 2, 16 | shares free to move, and mostly even | 2 | 48, 70% | 1.03, 1.05 | 1.02, 1.03 |
| 4, 8, 32, 64 | shares free to move, and uneven | 4 | 46, 56, 64, 83% | **1.20, 1.15, 1.23, 1.44** | 1.02 to 1.10 |

- **Compute here includes some of the network's cost.** Beside a tunnel and the exchange, the average host's
  compute took 10 to 25% longer than in jobs that never talked.
- **One slow host makes the ratio easier.** On 32 and 64 hosts the slowest took twice as long as the average.
  Where it took less, 64 hosts [came to 1.15 and 1.16](send-window.md#on-more-even-machines).
- Uneven shares shorten the slowest host's compute but hide less, since a host with two subtrees starts
  with a short pass. They are kept only while the step as a whole promises to be shorter. In the last row,
  steps took from 19% less to 7% more than in the runs with even shares.
- Model S's embedding and output layer are 38% of its weights, and the first is needed before any compute.

## Bytes

These are the kernel's counts, with TCP's headers and whatever it sent again, less the initial weights and the
last checkpoint. Each is of the host that sent most, in any fp32 run of that kind.

| MB a step | 2 hosts | 4 | 8 | 16 | 32 | 64 |
|---|--:|--:|--:|--:|--:|--:|
| ZeRO's least | 39.8 | 59.7 | 69.7 | 74.6 | 77.1 | 78.4 |
| even shares, capped link | 41.4 | 59.3 | 69.3 | 74.4 | 77.8 | 81.6 |
| shares free to move, no cap | 56.0 | | 98.9 | 106.5 | 110.4 | 114.9 |

An embedding's gradient is sparse, which is how a host can send less than ZeRO's least. A host that holds
two subtrees sends a second gradient: over a whole run, up to 47% more bytes.

## Weak scaling

No cap, default pacing, and 24 steps. For each size, the same 64 machines were divided into jobs that ran at
once. As a control they also ran one-host jobs that never talked. The mean of the slowest of any *n* of those
is the step of a trainer with equal shares and a free network.

| Hosts | Jobs | Mean step, s, and the jobs' range | Against 2 hosts | The control, s | Against 2 hosts | Step / slowest host's compute |
|--:|--:|---|--:|--:|--:|--:|
| 2 | 32 | 1.85 (1.56 to 2.61) | 100% | 1.79 | 100% | 1.03 |
| 8 | 8 | 2.27 (1.99 to 2.53) | 82% | 2.14 | 84% | 1.05 |
| 16 | 4 | 2.46 (2.23 to 2.63) | 75% | 2.49 | 72% | 1.07 |
| 32 | 2 | 2.65 (2.42 to 2.87) | 70% | 2.87 | 62% | 1.11 |
| 64 | 2, in turn | 2.98 (2.96 to 3.01) | **62%** | 3.39 | 53% | 1.11 |

So uneven cores alone put 85% out of reach of equal shares; half an hour earlier, the control had kept 64%.
Pacing narrows the spread: on 64 hosts the slowest computed 1.4 times as long as the average one, against the
control's 2.1. But it follows a core's past speed, which changes from step to step. Work that could be cut
anywhere within each step would keep 1.6 s at any size.

## Against PyTorch

PyTorch ran compiled, with DDP over Gloo, on the same machines and in turn with us. With two vCPUs it had
two ranks a host, which was the best of three set-ups on 8 and 16 hosts; on 2 the others were up to a fifth
faster in single short runs. With one vCPU it took passes of four rows.
Each figure is a run's median step in seconds, and the ratio is of their medians.

| vCPUs used | Hosts | fp32: samebits | PyTorch | Ratio | bf16: samebits | PyTorch | Ratio |
|--:|--:|---|---|--:|---|---|--:|
| 1 | 2 | 2.50, 2.62 | 2.52, 3.20 | 1.12x | 1.58, 1.61 | 2.43, 2.77 | 1.63x |
| 1 | 8 | 2.71, 2.63 | 4.12, 3.80 | 1.48x | 1.79, 1.85 | 4.06, 4.06 | 2.23x |
| 1 | 16 | 3.33, 3.13 | 5.51, 4.53 | 1.55x | 2.11, 1.71 | 4.98, 4.01 | 2.35x |
| 2 | 2 | 1.28, 1.83, 1.62 | 1.66, 1.88, 1.93 | 1.16x | 1.27, 1.33, 1.20 | 1.63, 1.80, 1.47 | 1.28x |
| 2 | 8 | 2.23, 2.03, 2.13 | 2.62, 2.56, 3.10 | 1.23x | 1.59, 1.36, 1.51 | 2.82, 2.38, 2.84 | 1.86x |
| 2 | 16 | 2.43, 2.56, 2.27 | 2.95, 3.36, 3.22 | 1.32x | 1.75, 1.95, 1.56 | 2.74, 3.13, 2.70 | 1.56x |

Our steps were 4 to 13% longer than the slowest host's compute. With both vCPUs in use, the tunnel takes its
time from a rank, and that counts as compute. PyTorch gained little from bf16 here, and its exchange was not
tuned for these links, so the rows with both vCPUs are the safer comparison.

## A slow host

On four hosts, a busy loop took half of one host's core for 45 s of a 44-step run. There was no restart.

| Step, s | Before: median | The first six slowed steps | All slowed steps: median | After: median |
|---|--:|---|--:|--:|
| first run | 2.26 | 3.7, 3.7, 3.6, 3.7, 3.8, 3.0 | 2.94 | 2.35 |
| second run | 2.33 | 3.4, 3.4, 3.3, 3.6, 2.9, 2.8 | 2.94 | 2.39 |
| third run | 2.74 | 4.2, 4.1, 4.1, 3.1, 3.0, 2.9 | 2.97 | 2.60 |

If work could be cut anywhere, the cost would be 14%. It was 30, 26 and 8%; the third run had another slow
host to begin with. `samebits status` shows each host's compute time, and `samebits log --json` has it for
every step.
