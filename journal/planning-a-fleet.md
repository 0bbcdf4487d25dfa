# What `plan` and a start say about the fleet's step

## The problem

`plan` projected only the step that restarts its ranks, so it was wrong about every job that takes the fleet's. And nothing told a user that one key, such as `data.held_out`, had cost them that step.

## One list of reasons

`choice.why_not` lists every obstacle at once, since three of the keys can't be amended and a user shouldn't find them one run at a time. The leader, `plan` and a start all ask it.
We could have sent the leader's reason in each generation's plan. That changes a message for a line of text, so each launcher asks for itself. It sees the job as it began, and so gives a vague reason if an amendment or a recheck is the cause. It doesn't ask a dataset class for its fingerprint either, since a failed read would end a job for the sake of a message.

**A wrong guess.** We first priced a replay at the fleet's pace. But a replay saves no sums, so it never takes that step, and a 9B replay runs in stages. `plan` now lays it out separately.

## The fit

There was one real run: the 2B model on 12 Zen 4 hosts of 8 vCPUs, with 24 rows. It had two calm steps, of 64.5 and 48.0 s, and a row alone took a median of 12.9 s, which is 247 GFLOP/s a core.

| For a host and a step | Measured | With the other step's constants | As fitted |
|---|--:|--:|--:|
| GB sent | 2.0 | 3.3 | 2.0 |
| Muon, s | 9.1 | 6.7 | 9.1 |
| the cores' time at work | 68% | 96% | 70% |
| step, s | 56.3 | about 39 | 54.6 |
| the same at the default rate of 290 | | | 47.2 |

So the last column is a fit, and no test. That run came before several changes that should cut the idle time, so `BUSY` needs fitting again. Its idle share may also not hold with more rows a host.
The cost of a preemption is worked out, and has met no run: that fleet stalled at its first change.

## A second real run

The same job ran again, with a row alone taking 12.3 s, which is 259 GFLOP/s a core. `plan` was given that rate.

| Hosts | Calm steps, s | `plan`, s |
|--:|---|--:|
| 12 or 13 | 43 to 70, with a mean of 58 | 52.3 or 48.3, which is 10 or 17% short |
| 9 | 55 to 78 | 69.2 |

We kept the constants. A `BUSY` of 0.61 would fit the first line, and put the second above all of its steps.

## The 9B run

A fixed idle share was the wrong form: it made the 9B job's calm step half as long again as it was. Hosts idle for the update and the traffic, and those don't grow with a leaf's length.
So the passes now count once, and the work beside them 2.5 times. All rows were used for that fit, so none is a test of it.

| | Calm steps, s | With 30% idle | Now |
|---|---|--:|--:|
| 2B on 12 hosts, first run | 56.3 | 54.6 | 56.8 |
| 2B on 12 or 13, second run | 58 | 52.3 or 48.3 | 54.6 or 50.5 |
| 2B on 9 | 55 to 78 | 69.2 | 71.9 |
| 9B on 30 | 800 | 1,210 | 914 |

A job without the delay has no Muon, so its projection is now shorter too. No real run has tested that.

## Cores without a replica

A host has no more replicas than it gets leaves of two open steps. For the recipe's job on 16 hosts that is six, which left two of eight cores idle, so that 15 hosts were projected to be faster.
A host's shape may now have fewer replicas, with more threads. Four replicas of two threads cut the projected step from 17.0 to 14.5 s. That is by `THREAD_SCALING`, and wasn't timed.

## Held-out losses

The whole run's time now counts a third of a trained row for each held-out one, which is 2.7% with the default `eval` keys. That is by the count of products, and wasn't timed.
