# How often to save

## The problem

One default must serve a small job that is killed once a minute and should keep 95% of its rate, and
a job whose checkpoint is 24 GB. No fixed interval does both.

`journal/experiments/checkpoint_interval.py` simulates the small job for 30 minutes. Its recovery is
quick and its saves cost no compute, so these figures show only the redone work:

| Interval | Rate kept |
|---|--:|
| the default, 1 s here | 98.5% |
| 2 s | 97.8% |
| 5 s | 95.9% |
| 10 s | 90.7% |
| 60 s | 48.0% |

## The choice

The interval is the longest of 1 s, 10 times the measured write, and 200 times the measured stall
of training. So the store is busy a tenth of the time at most, and stalls take half a percent.

As a projection: 24 GB at 1 GB/s gives 240 s. A preemption then loses about 150 s of steps, which is
1.7% of a day at ten a day, before the time to load. A faster store shortens that in proportion.

Young's formula would give a better interval, but it needs the failure rate, which a new leader
doesn't know. It was not built.

Each generation makes its first save after 1 s, whatever saves cost. Otherwise a job that fails more
often than it saves would never get on.

## More often on more hosts

On 62 real hosts, redone steps were 12 to 28 s of recoveries that took 25 to 54 s. The failure rate
is unknown, but it grows with the hosts, and Young's interval falls with its root. So the factor of 10
is now 24 / √hosts, between 3 and 10. On 51 hosts of 16 ranks a save took 0.7 to 1.3 s and came every
4.6 s. The price is a store that is busy up to a third of the time.

## Wrong guess

At first the last save alone set the interval. With the tiny model on 8 hosts of a shared machine,
gaps of 1 s stretched to 2.5 s whenever a copy was descheduled, and a pause of 10 s during a write
would have meant 100 s without a save. The cheapest of the last three counts now.

## Slow saves with `every`

Skipping a save would keep training fast, but which checkpoints exist would then depend on timing.
Someone who names the steps wants those steps, so training waits. The limit on running ahead also
keeps all but two of them from waiting for a manifest.

## From the run's own failures

That rule saved the target's 24 GB every 36 s, which is 0.6 PB in two weeks however rarely a host failed, and more with a faster
store. It is now Young's interval, for a cost of the stall and a tenth of the write.

Young's interval alone still shrinks with a faster store: with saves of 2 s it is 186 s at a failure a day, or 0.16 PB. So it is never
less than a 200th of the uptime, at which redone steps take a quarter of a percent. This replaces the factor for the number of hosts, and that for stalls.

Each generation's entry records the steps trained between the last eight failures. Steps follow from the log's state alone, where
times would need the clocks of several leaders. A generation failed if it left steps unsaved, so a resize doesn't count. The estimate stops at a day, or a
lucky week would put hours at risk.

[save_costs.py](experiments/save_costs.py) runs the real protocol for two simulated weeks, with steps of 12 s and one seed:

| Preemptions | A save or load takes | Saves | Written | Time kept |
|--:|--:|--:|--:|--:|
| 13 | 12 s | 2,996 | 0.073 PB | 99.70% |
| 12 | 2 s | 3,453 | 0.084 PB | 99.76% |
| 124 | 12 s | 6,970 | 0.169 PB | 98.26% |
| 161 | 24 s | 5,564 | 0.135 PB | 96.70% |

The third drew 8.9 preemptions a day, and in proportion ten would keep 98.0%. The last misses 98%: each preemption has two loads and
two saves in it. The simulated loads read everything, with no [held copies](recovery-from-memory.md).

A first version took a young run's uptime to be its age. It then saved expensive checkpoints three writes apart, where the old rule
had ten, with no failure to justify it. A young run is now taken to have lasted 500 writes.
