# A floor for each row of integer sums

## The problem

All rows of a parameter shared one least quantum, which keeps the next step's terms from saturating. A row whose terms were all far under it summed to zero, and never learned. With floats, AdamW moves such a row as fast as any, if its gradient is over `eps`.

## The options

| Option | Why not, or why |
|---|---|
| Send each row's largest term to its owner | It is exact, but changes the kernel and every frame, for all jobs. I didn't build it. |
| Let a row sink until its sums show, in every job | It changes the bits of ordinary jobs, whose `eps` hides such rows anyway. |
| The same, only where `clip` is 0 or over a billion times `eps` | Chosen. The spec's key is `own_floors`, so a job with the defaults keeps its spec and its bits. |

A row's quantum falls by up to 16 times a step, towards a quarter of the term that its largest `v` suggests. If the row then wakes, its terms saturate, and the step is computed again as after any burst.

## What it costs

`experiments/own_floors.py` gave these second tries in 100 steps of 16 leaves, with one seed. The first job has an `eps` of 10^-30, and the others of 10^-15.

| Job | Without the rule | With it | With it for tables and heads too |
|---|--:|--:|--:|
| a layer with one row 10^12 times smaller | 0 | 0 | 0 |
| 256 ReLUs at a high rate | 0 | 2 | 2 |
| a Llama with 4,096 tokens | 4 | 4 | 38 |
| the same, with a peaked softmax | 0 | 0 | 46 |

The tiny row's weight should reach 1. It stayed at 0 without the rule, and reached 0.99 with it. The other jobs' last losses differed by under 1%.

The last column is why embeddings and heads keep one floor: a rare token's row sinks, and costs a second try when that token first comes. Nothing larger was measured, nor were the sums' bytes.

## What it doesn't mend

A row of an embedding, or of a head before a cross-entropy, still doesn't learn if its gradient is always a billion times smaller than another's. That takes a loss that weighs some tokens so little.
An amendment keeps a run's key, so one that sets `clip = 0` doesn't add the rule. The run's next start says so, and a fork adds it.
