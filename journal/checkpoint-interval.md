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
