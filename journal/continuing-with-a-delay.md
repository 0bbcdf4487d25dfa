# Continuing a published model with the delay

## The problem

The fleet's step needs the delay, and the delay needed Muon. Most published models were trained with AdamW. The bar for the recipe is 99% of plain AdamW's drop in held-out loss.

**Muon misses it.** On SmolLM2-135M, from 3.0066, 200 steps of 4,096 tokens and three seeds, plain AdamW reached 2.7370 and Muon with the delay 2.7485. That is 95.7% of the drop.
Those are [earlier runs](one-step-late.md#how-it-learns), at the best of three rates. Muon did no better without the delay, so the optimizer is the cause.

AdamW with the delay had been refused on the evidence of simulations, and never tried in continued training.

## What we could afford

[`on_cpus.py`](experiments/continued_training/on_cpus.py) ran samebits' own reference on one core for each side: SmolLM2-135M in `int8-full`, **60 steps of 1,024 tokens** of the learning corpus's prose, 6 of them warming up.
The held-out loss is over 8,192 tokens, and began at 2.9978. A run took 7 to 11 minutes. The rate was a guess from the earlier runs' 0.0002, and wasn't tuned.

| Rate | Seed | AdamW, float sums | AdamW, integer sums and the delay | Share of the drop |
|---|--:|--:|--:|--:|
| 0.00015 | 0 | 2.8683 | 2.8668 | 101.1% |
| | 1 | 2.8807 | 2.8789 | 101.5% |
| | 2 | 2.8798 | 2.8796 | 100.2% |
| | mean | 2.8763 | 2.8751 | 101.0% |
| 0.0003 | 0 | 2.9020 | 2.9723 | **27%** |

**At twice the rate the delay failed badly,** in the one seed that we had time for. That rate is too high for plain AdamW too, but the delay's training loss was also 0.2 to 0.3 higher on some batches, and close on the rest. We didn't find out why.

At the better rate it passed, so the delay is now allowed with AdamW, and the recipe uses that. It also spares Muon's products, which took a sixth of a real 2B fleet's time.

**This is thin evidence.** The recipe's batch is about 200 times as large, and its run over 100 times as long. Noise dominates a gradient of 1,024 tokens, which may hide that it is late.
From scratch, the delay cost a model of 914M [more than small ones](int8-full.md#larger-models-simulated). Muon was not run again at this size. So the guide asks users to compare a short run of their own.

## What failed

We meant to sweep rates over 1,000 steps on a GPU, with [a probe in PyTorch](experiments/continued_training/probe.py). No GPU could be had, so **that probe has only taken a few steps on a CPU**.
The GPU's machine takes 64 MiB, of which the repository needs about half. SmolLM2-135M at 3.4 bits a weight took 58 MB, and its loss rose from 2.911 to 3.068. So [`pack.py`](experiments/continued_training/pack.py) packs distilgpt2, with a quarter of its vocabulary, into 28 MB.
That sweep, and a real run of a larger model with a real batch, are what should be done next.
