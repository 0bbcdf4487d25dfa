# Recovery and scale on one machine: the goals, and side runs

[The benchmarks](benchmarks-of-0.2.0.md#recovery) have the tables. Everything ran as real processes on one virtual machine of
32 vCPUs and 125 GB, with hosts talking TCP over loopback.

## The cost of a kill

`benchmarks.recovery` took 9 minutes. After its single faults, fault-free minutes alternate with minutes that have one
random kill. Each is a new job, and a lost host is replaced at once.

| Pair | Fault-free, tokens/s | With a kill | Kept |
|---|--:|--:|--:|
| first | 55,868 | 59,459 | 106.4% |
| second | 60,342 | 58,188 | 96.4% |

The fault-free minutes differ by more than a kill costs, so the 106% is noise. The benchmarks therefore compare both
with the faster one.

## 1,024 ranks

The run kills a host during a save, adds one, stops a rank for 30 s, removes a host and adds one. At TP 16, 4 and 1 it met
the goals: a cold start and each recovery in under 30 s, less than 48 GB, and no false alarm. The refusal of a host with
another seed came before any rank was started. [starvation.md](starvation.md) has the load at which false alarms begin.

A rank talks to one rank on each other host, and the leader only to agents. Two ranks that dial each other at the same
moment keep both connections, which is why sockets are up to twice the peers. Frames were counted over a single step, acks included.
