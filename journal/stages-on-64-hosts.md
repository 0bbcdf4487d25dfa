# Stages on 64 real hosts

## The questions

One machine holds a single stage of the 9B model, and 16 hosts had too little memory for even cuts or the delay. These need the target's own 64 hosts:

1. Does the 2B job with 63 rows step in 12 s, with saves on? Does it have the same digests in two stages?
2. What share does the 9B model keep with rows of 2,048 tokens, and with rows of 8,192? `plan` says 81% and 73%.
3. At 8,192, does a step have equal bits when it is computed calmly, and from the store through a loss and a join?

## 256 hosts

As processes on one machine, 256 hosts share a few cores and have no links, so their share means nothing. What do 256 real machines of one vCPU keep, beside 64 of them? Do a loss and a join work there?

## What they showed

[The benchmarks](../docs/benchmarks.md#many-hosts) have the table. The 64 large hosts ran at 70b3514b, with MinIO on 16 machines of 3 vCPUs. The small ones ran at 9d7135c1, with four such machines.
These are shares of all the cores' time:

| Job | Passes | Owner side | Transfers | Outside samebits | Stolen | Idle | `plan`'s step, s | Measured |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2B | 60% | 7% | 10% | 9% | 4% | 11% | 13.6 | 13.0 |
| 2B in two stages | 54% | 6% | 6% | 6% | 3% | 25% | 13.4 | 14.8 |
| 9B in eight stages | 62% | 3% | 1% | 3% | 2% | 28% | 118 | 147 |
| 101M on 64 | 86% | 1% | 3% | 6% | 4% | 0% | | 54.7 |
| 101M on 256 | 73% | 0% | 3% | 13% | 10% | 0% | | 61.2 |

- **Both goals were missed:** 13.0 s against 12, and 63% against 70%. `plan` was 20% low for the 9B job.
- We had expected stages to speed the 2B job up, since they cut its traffic. They did cut it, from 1.05 to 0.8 GB a step, but added more idle time than that saved.
- The 9B job's hosts were idle for over a quarter of the time. Alone they took 20 to 42 s a row, and `plan` assumes equal hosts. [Two changes since](balancing-stages.md) gain about 12% in a simulation with those paces. They haven't run on real hosts.
- A first step took 44 s for the 2B job, and 243 s for the 9B job.
- On 256 hosts, silence was noticed in 3.2 s, with no false alarm. Losing one host still moved half of all the state between hosts, and a join a quarter.
- The 64 small hosts were timed while the other 192 redid steps on the same store.

## Rows of 8,192: not run

We started 64 hosts for it, and they were Zen 4. The 14 that first finished their solo timing took 170 to 237 s a row, in `int8-full`. Two steps would have taken about 35 minutes, with nothing left for the redo through faults, so we stopped.

The cheapest way to answer question 3 is two calm steps, a `rewind` to step 1, and step 2 again while one host joins and another is lost. That needs `cluster.watchdog` raised.
In `int8-full` the planner picks 11 stages, for which `plan` says 417 s, although it says 393 s for `layout.stages = 8`.

## Why the planner picked 11 stages

I expected its rough estimate to be at fault. But a simulated step, which is also `plan`'s prediction, already had the last word. It got only the four divisions with the best
rough times, and eight stages were fifth and sixth, 2 to 3% behind. It also assumed a link of 24 Gbit/s, whatever `layout.link_gbit` said, which flatters long chains.

It now gets every fitted division within 6%, and the job's link. With 30.5 GiB a host, the first change alone gives 8 stages and 393 s, and the second alone 7 stages and 394 s.
In 11 other cases (both row lengths, `int8` and `int8-full`, 48 and 64 hosts), `plan`'s step stayed the same in ten, and went from 166 to 167 s in one.
All twelve choices took 57 s of a busy core, against 53. The choice still assumes a usual core, since a layout may not depend on a measured rate.
