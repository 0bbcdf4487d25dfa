# Continuing a published model with the delay

## The problem

The fleet's step needs the delay, and the delay needs Muon. Most published models were trained with AdamW. The bar for the recipe is 99% of plain AdamW's drop in held-out loss.

**Muon misses it.** On SmolLM2-135M, from 3.0066, 200 steps of 4,096 tokens and three seeds, plain AdamW reached 2.7370 and Muon with the delay 2.7485. That is 95.7% of the drop.
Those are [earlier runs](one-step-late.md#how-it-learns), at the best of three rates. Muon did no better without the delay, so the optimizer is the cause.

AdamW with the delay had been refused on the evidence of simulations, and never tried in continued training. We allowed it after the first runs below, and took that back after the others. No release has it.

## It passed, with a tiny batch

[`on_cpus.py`](experiments/continued_training/on_cpus.py) ran samebits' own reference: SmolLM2-135M in `int8-full` with AdamW, **60 steps of 1,024 tokens** of the learning corpus's prose, 6 of them warming up.
The held-out loss is over 32 rows of 256 tokens, and began at 2.9978. The rates weren't tuned.

| Rate | Seed | Float sums | Integer sums | Integer sums and the delay | The delay's share of the drop |
|---|--:|--:|--:|--:|--:|
| 0.00015 | 0 | 2.8683 | | 2.8668 | 101.1% |
| | 1 | 2.8807 | | 2.8789 | 101.5% |
| | 2 | 2.8798 | | 2.8796 | 100.2% |
| 0.0003 | 0 | 2.9020 | 2.9032 | 2.9723 | **27%** |
| | 1 | not run | | 2.9185 | |

## Why 27%

**The model lost its attention sink for some rows.** Integer sums alone did no harm. With the delay, most batches' losses were 0.01 to 0.03 higher, and four batches' from step 27 on were 0.2 to 0.3 higher.
We loaded the last weights into Transformers, in float32. After 16 layers, SmolLM2 gives every row's first token an activation whose norm is 19,000 to 20,000. Such tokens are known to take the attention that heads have no use for.

| A held-out row's first token | Rows | That norm after the delayed run |
|---|--:|--:|
| a newline | 2 | **341** |
| a comma or a full stop | 3 | about 13,000 |
| any other | 27 | 17,500 to 21,200 |

The two rows' losses were 3.76 and 3.91. With another first token and nothing else changed, they were 2.74 and 2.87. That is 0.064 of the mean, where the whole gap is 0.070.
So the damage is in the weights, and a run's logged loss shows it only now and then. **It is partly chance:** seed 1 kept that norm over 17,800 in all 32 rows.
One loss of the sink doesn't prove that the delay causes it. That the delay does harm at a high rate rests on the next two sections.

## On paper

[`stability.py`](experiments/continued_training/stability.py) finds the largest rate times curvature at which AdamW's momentum settles in a quadratic bowl, with `v` held constant.

| The passes read | `beta1` = 0.5 | 0.8 | 0.9 | 0.95 |
|---|--:|--:|--:|--:|
| the latest weights | 6.0 | 18 | **38** | 78 |
| weights a step old | 1.0 | 1.0 | 1.0 | 1.0 |
| the forecast, as built | 1.0 | 1.8 | **2.7** | 4.0 |
| a forecast that goes half as far again | 0.8 | 1.7 | 3.0 | 5.4 |
| a parabola through three steps | 0.9 | 2.4 | 4.9 | 10 |

So directions that are 14 times less sharp than plain AdamW's limit already swing. We had guessed that a lower `beta1` would help, and it does the opposite.
No forecast here comes near the plain limit. The parabola would also need another array of state, and we didn't run it. This model doesn't describe Muon, whose step along a direction doesn't grow with the gradient there.

## Where the edge is

[`small.py`](experiments/continued_training/small.py) trained a Llama of 0.2M parameters on the bytes of Python's library, and continued it on the prose for 200 steps, from a held-out loss of 2.2551. It is samebits' own reference in `fp32`.
Each cell has AdamW's loss, the same with the delay, and the delay's share of the drop. They are means of three seeds, except the one marked.

| Tokens a step | Rate 0.001 | 0.003 | 0.01 | Best against best |
|--:|---|---|---|--:|
| 256 | 1.9060, 1.9068: 99.8% | 1.8990, 1.9019: 99.2% | 2.1060, 2.1590: 64% | 99.2% |
| 1,024 | 1.8022, 1.8027: 99.9% | 1.7519, 1.7566: 99.1% | 1.8076, 1.8705: 86% | 99.1% |
| 8,192 | 1.6913, 1.6945: 99.4%, one seed | 1.6068, 1.6234: 97.4% | 1.5745, 1.6580: 88% | **92.8%** |

**The edge is a rate, and a larger batch doesn't raise it.** Plain AdamW's best rate does rise with the batch. So with a tiny batch the best rate is under the edge, which is why the first runs passed, and with a larger one it is over it.
The recipe's batch is 24 times the largest here. The gradient's median norm was about the same with and without the delay, so it gives no warning.

These have 1,024 tokens a step, the rate 0.01 and seed 0:

| Change | No delay | The delay | Share |
|---|--:|--:|--:|
| none | 1.8059 | 1.8765 | 84% |
| integer sums on both sides | 1.8051 | 1.8765 | 84% |
| a warm-up of 100 steps, not 20 | 1.8370 | 1.8768 | 90% |
| `beta1` = 0.5 | 1.7825 | 1.9483 | 65% |
| `beta1` = 0.95 | 1.8480 | 1.8960 | 88% |
| Muon | 1.7586 | 1.7615 | 99.4% |

A longer warm-up and a higher `beta1` raise the share only by making the plain run worse. A longer run helps at a moderate rate: over 2,000 steps at 0.003, seed 0 gave 1.5360 and 1.5377, which is 99.8%.
We saw no sign of a bug. While the combination was allowed, its bits equalled those of `examples/from_the_docs.py`, which is written from the docs alone.

**Muon with the delay passed on this model,** over three seeds: 101.6% of the best plain AdamW's drop with 1,024 tokens (1.7441, at 0.003), and 101.7% with 8,192 (1.5632, at 0.01).
The delay isn't free for it either. With 8,192 tokens and seed 0, it kept 98.2% of plain Muon's drop.

## The decision

| Option | Why, or why not |
|---|---|
| AdamW with the delay, and a limit on the rate | The harm began near 0.003 for one model, and under 0.0003 for the other. We can't know the edge of a user's, and the best rate with the delay still missed the bar |
| another `beta1`, warm-up or forecast | None of them closed the gap, in runs or on paper |
| the fleet's step without the delay | Every host would wait for the store in each step. It isn't built, and is the way to meet the bar |
| a recipe without the fleet's step | It passes, but isn't what `--fleet` is for |
| **Muon with the delay** | Its loss was small and steady, also at three times its best rate |

So AdamW with the delay is refused, as before. **The recipe misses the bar on SmolLM2, at 95.7%.** The recipe and its guide say so, and name the two keys that avoid it.
Muon may pass there with a real batch, but nobody has run that.

Later the fleet's step [ceased to need the delay](fleet-without-the-delay.md), and the recipe took AdamW.

## What failed

We meant to sweep rates and batches on a GPU, with [a probe in PyTorch](experiments/continued_training/probe.py). No GPU could be had, so **that probe has given no result**, and its sweeps have never run.
The GPU's machine takes 64 MiB, of which the repository needs about half. SmolLM2-135M at 3.4 bits a weight took 58 MB, and its loss rose from 2.911 to 3.068. So [`pack.py`](experiments/continued_training/pack.py) packs distilgpt2, with a quarter of its vocabulary, into 28 MB.
