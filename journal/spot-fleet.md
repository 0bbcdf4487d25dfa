# The time kept on a spot fleet

## The problem

The goal is 90%, with a change of hosts every four minutes. `benchmarks.spot` had [run once](computing-during-the-load.md#all-of-it-together-on-the-spot-benchmark), and printed 92.6%.
But 7.1 points of that came from steps that were cheaper through the changes than in the calm stretch.

## A figure that can't flatter

A step was worth the calm stretch's mean host-seconds. Three things make later steps cheaper: fewer hosts share a step better, a young run saves in full more often, and the machine's speed drifts.

| Rule | Result |
|---|---|
| A step is worth the median of undisturbed steps on as many hosts. The sum may not exceed that at the calm stretch's median. | One run still showed -3.5% for "slower steps". Its calm steps were slow, and had as many hosts as its later ones. |
| **The same, but only steps among the changes give a size's cost, and the mean counts if it is lower** | Chosen. No run of steps can then be a gain. |

This errs the other way. A job with no faults has slow steps too, during full saves, and would keep only 97 to 99% by this rule.

A step's cost is now all host-seconds since the commit before it. The old phases, such as "cut steps", had become meaningless, since finished leaves outlive a generation.
`--speed` was deleted: it shrank the batch, and so measured another job. A fleet of 12 may now lose six hosts, where four was the most.

## The first quiet runs

These had the source of aa1caa9d and the first rule above. Each had two changes, as a run could take only 15 minutes, and release 0.4.0 ran beside it on the other 16 cores.
The line was `python -m benchmarks.spot --seed N --changes 2 --calm 8 --batch 176`. A leaf took 5 s there, so a host had only two in a step.

| Seed | Changes, from 12 hosts | Kept | Joins | Notices | Left early | Silent | Slower steps | `status` | 0.4.0 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | +1; -3 with 30 s | 91.4% | 4.0 | 1.6 | 0.8 | | 2.2 | 91.6% | 72.5% |
| 2 | +2; -6 with 120 s | 75.0% | 5.5 | 8.2 | 10.2 | | 1.1 | 87.4% | 64.2% |
| 3 | +4; -4 in silence | 96.6% | 2.1 | | | 4.8 | -3.5 | 87.6% | 72.4% |

Added up by host-seconds, and without the negative rows (0.6 and 1.2 points for 0.4.0), that is **87.0%, and 69.3% for 0.4.0**.
Calm steps averaged 16.07, 17.38 and 17.79 s, against 15.37, 17.00 and 17.47: 2.8% slower, on links that also carry the increments.

## Halts in mid-step cost more than they save

To see more changes, 16 hosts ran on four busy cores, with a model of 5M parameters whose leaves slept for 1.9 s. Each run had six changes.

| Step | A change every | Kept | Joins | Notices | Left early | Silent | The rest | `status` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 16 s | 148 s | 88.8% | 4.5 | 2.3 | 0.9 | 1.2 | 2.3 | 85.6% |
| 60 s | 198 s | 85.7% | 4.2 | 5.6 | 0.9 | 0.9 | 2.6 | 76.1% |

I had expected long steps to hide every load. But the leader halted for joiners in mid-step, and kept leaves then left too few passes to hide a load of 20 to 30 s.
One such join cost 30 s on 14 hosts, to gain two hosts a few leaves. So joiners wait for the step's end again.

That small model also moved 90% of its state at each change, because its buckets depended on the number of hosts. That has been mended.

`status` counted the passes that ran during a load twice: as loading, and as a slow first step. It no longer does.

## Leavers

A host that leaves at a notice of 120 s idles for most of it. Over the benchmark's mix that is about three points, and no faster restart can win them back. These options were only worked out:

| Option | Gain | Why not |
|---|--:|---|
| never halt in mid-step for a notice of unknown length | 0.4 points, with steps of 60 s | A kill between an update and its commit costs the step, and a whole load. |
| work on until killed | 1.9 points | The same, for every short notice. SIGTERM would also no longer end a host. |

A user who knows the notice states it in `cluster.notice`, and leavers then work on through most of it.

## Float gradients

These are single runs with sleeping leaves, on busy cores, with `--changes 6 --batch 288`. They were not compared with the reference.

| Gradients | Calm step | Kept | Silent | Notices | `status` |
|---|--:|--:|--:|--:|--:|
| bf16 | 56 s | 52.4% | 12.6 | 29.9 | 51.7% |
| fp32 | 71 s | 72.7% | 11.4 | 7.2 | 72.9% |

The difference is luck. In the first, a notice of 30 s didn't reach the end of a step and its save, and five steps were redone.
A young run is taken to have lasted 500 saves without a failure, so it saves too rarely for such a fleet.

An earlier fp32 run gave no figure. A joiner's first probe of MinIO got no answer for 30 s, just after four hosts had gone silent, and it ended with code 75. I didn't find why.

## What was compared

In the first quiet runs, step 20 of all three had the reference's digest. So had the last step of seed 2, and that of 0.4.0's seeds 1 and 2. The reference was ended at step 32, short of the other three runs' last steps.

## The final runs

These had the source of ae0b2cb6, the same seeds, and the chosen rule. Both batches ran side by side on a Zen 3 machine whose host had other tenants, so steps took longer than the 14 and 60 s that were meant.

| Batch | Seed | Calm step | A change every | Kept | Joins | Waiting to join | Notices | Left early | Silent | Slower steps | `status` |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 176 | 1 | 18.7 s | 236 s | 91.4% | 0.2 | 0.2 | 4.2 | 0.5 | | 3.6 | 93.4% |
| | 2 | 20.2 | 239 | 76.0% | 0.5 | 0.8 | 6.9 | 10.6 | | 5.3 | 91.6% |
| | 3 | 18.9 | 232 | 94.0% | 0.9 | 0.3 | | | 4.6 | 0.2 | 93.9% |
| | all | | | **87.6%** | 0.6 | 0.4 | 3.5 | 3.4 | 1.7 | 2.9 | |
| 1056 | 1 | 80 | 218 | 93.1% | 2.9 | 0.1 | 1.8 | | | 2.2 | 100% |
| | 2 | 99 | 237 | 81.6% | | 2.3 | 11.0 | 5.1 | | 0.1 | 100% |
| | 3 | 90 | 200 | 78.4% | | 4.4 | | | 11.0 | 6.2 | 92.1% |
| | all | | | **84.2%** | 0.9 | 2.3 | 4.2 | 1.7 | 3.8 | 2.9 | |

**Both miss 90%.** With short steps, joins fell from 3.8 points to 1.0. With long ones a run has only five or six steps, so the machine's drift weighs much, and this rule counts it as lost.
The 100% of `status` is too high. It values a first step by earlier ones, which were probably just slower there.

Step 31 of batch 176, and step 5 of batch 1056, had the reference's digests in all runs. Later steps were compared only between runs.

A calm job of eight hosts on a directory took 9.6, 9.3 and 8.4 s a step, and 0.4.0 beside it 9.7, 9.9 and 8.8. Two runs of twelve changes with sleeping leaves had to be ended before they gave a figure.

The next gain is in notices: survivors read a leaver's state from the store, for 10 to 23 s, although it is alive and could serve it.
