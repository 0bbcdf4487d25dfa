# Scale and recovery, measured

Everything here ran as real processes on one machine, with hosts talking TCP over loopback. It shows
that the protocol and the transport hold up at these sizes. It says nothing about the speed of a real
network. The machines were virtual, with 32 vCPUs of an AMD EPYC and 125 GB.

## Recovery

`python -m benchmarks.recovery --repeats 3 --minutes 2` trains `examples/tiny.toml` on 8 hosts of 2
ranks, with the default time-out of 15 s. It took 9 minutes on 8 Zen 5 vCPUs, with fault tests on the others.
Each row, and each minute below, is a new job. All 8,661 steps, and 339 redone ones, equalled the reference.

Times are from the fault until a step is committed: the median of three, and the range. The first
steps after a fault redo those since the last checkpoint, so the last column is the time until the
run is past where it had been.

| Fault | A step, s | A new step, s |
|---|--:|--:|
| a rank killed | 0.26 (0.24 to 0.27) | 1.06 (1.05 to 1.19) |
| a host killed | 0.26 (0.23 to 0.27) | 0.50 (0.26 to 1.49) |
| the leader killed | 0.32 (0.29 to 0.33) | 0.82 (0.32 to 1.29) |
| a rank silent | 15.3 (15.3 to 15.3) | 16.1 (15.8 to 16.2) |
| a host silent | 15.9 (15.7 to 16.1) | 16.7 (16.1 to 17.0) |
| the leader silent | 15.9 (14.8 to 16.1) | 16.6 (15.6 to 16.9) |

Then calm minutes alternate with minutes that have one random kill. A lost host is replaced at once.

| Pair | Calm, tokens/s | With a kill | Kept |
|---|--:|--:|--:|
| first | 55,868 | 59,459 | 106.4% |
| second | 60,342 | 58,188 | 96.4% |

The calm minutes differ by more than a kill costs, so the 106% is noise. Against the faster calm
minute, the two with a kill kept 98.5% and 96.4%.

## The soak

`python -m benchmarks.soak` runs for 30 minutes, on 2 to 6 hosts of 1 to 4 ranks, with a time-out of
3 s. Faults come at random and don't wait for recovery. On 8 vCPUs of an AMD Zen 5, with `--seed 7`:

| | |
|---|--:|
| kills: of a rank, a fork server, an agent, a launcher, a host, the leader, everything | 196 |
| pauses, shorter and longer than the time-out | 235 |
| SIGTERM and Ctrl-C | 71 |
| joins | 78 |
| generations | 470 |
| steps equal to the reference | all 179,388, and all 14,855 redone |
| longest wait for a new checkpoint once faults let up | 8.1 s |

## 1,024 ranks

`python -m benchmarks.scale faults` trains 3.3 million parameters for 300 steps on 64 hosts of 16
ranks. It kills a host during a save, adds one, stops a rank for 30 s, removes a host and adds one.
It fails on any digest that differs from the reference's, and on any generation beyond the five that
those cause. Times are seconds until a step is committed, from one run of each on Zen 5. The soak ran beside
the first two minutes at TP 16, and otherwise the machine was idle.

| | TP 16 | TP 4 | TP 1 |
|---|--:|--:|--:|
| cold start | 8.9 | 4.6 | 3.6 |
| a host killed in a save | 6.5 | 4.9 | 4.4 |
| the same, until a new step | 24.0 | 14.0 | 11.4 |
| a rank paused | 22.1 | 20.6 | 19.5 |
| a host leaves | 7.6 | 5.6 | 4.3 |
| a host joins, each time | 10.9, 11.2 | 7.6, 8.0 | 6.6, 6.2 |
| median step | 0.71 | 0.40 | 0.31 |
| memory of all processes (PSS), GB | 19.7 | 17.5 | 16.0 |
| generations that no fault caused | 0 | 0 | 0 |
| steps redone | 19 | 19 | 19 |
| steps equal to the reference, redone ones too | all | all | all |

All three meet the goals: a cold start and each recovery in under 30 s, less than 48 GB, and no false
alarm. A save came every 20 steps, so the kill cost 19 steps redone. The paused rank's time includes
the 15 s time-out.

Where more than four threads share each core, ranks lower their priority so that the agents'
heartbeats get through. That has a limit. If other programs leave a job of this size about half a core,
it [may take no step and lose its leader](starvation.md). On a machine that crowded, raise
`cluster.timeout`.

`python -m benchmarks.scale refusal` gives one host of the 64 another seed. All 64 exited with code 2
and named `train.seed`, 1.9 s after the first was started, and before any rank was.

## What grows with what

`python -m benchmarks.scale growth`, with the same model and one TP group on each host; the medians
of three runs on an idle Zen 3 machine with 32 vCPUs. A rank talks to one rank on each other host, and the leader only to agents. So their
connections follow the number of hosts, whatever the number of ranks.

| Hosts x ranks | Cold start, s | Step, s | Leader's sockets | Leader's CPU, ms a second | Busiest rank's peers | Its sockets | Its frames a step |
|---|--:|--:|--:|--:|--:|--:|--:|
| 16 x 4 | 0.7 | 0.08 | 30 | 64 | 15 | 30 | 93 |
| 16 x 16 | 1.6 | 0.18 | 30 | 52 | 15 | 30 | 61 |
| 64 x 4 | 2.6 | 0.43 | 126 | 104 | 63 | 126 | 241 |
| 64 x 16 | 5.7 | 0.77 | 126 | 77 | 63 | 89 | 176 |
| 256 x 1 | 4.1 | 0.82 | 510 | 303 | 255 | 509 | 887 |
| 256 x 4 | 8.3 | 1.53 | 510 | 298 | 255 | 357 | 664 |

Two ranks that dial each other at the same moment keep both connections, so a rank has up to two
sockets for each peer. Frames, receipts included, are counted over a single step.

## Drift without the tree

![Weights that differ from one process, by step](../docs/drift.svg)

`python -m benchmarks.drift docs/drift.svg` trains `examples/tiny.toml` with one sum changed: the
replicas' gradients are added in rank order. After 300 steps 95.7% of the weights differ from one
process's, by up to 0.11 to 0.28. On 4, 16 and 64 real ranks, samebits differs in none.
