# Metrics that no layout changes

A run had one loss and one norm. More numbers had to be the same in every layout, including those where a row's layers run on two hosts, and to change no trained bit.

## Where a model's metric is computed

Only the first of these was built. The others were reasoned about.

| Option | For | Against |
|---|---|---|
| **A node of the graph**, with each row's sum and count | every step; the same dropout as the loss, so parts add up; stored jobs, `replay` and the plain interpreter get it with no code of their own | it is in the spec, so adding one to a run takes a fork |
| A second graph, outside the spec | could be added at a restart | a metric renumbers the graph's nodes and constants, so two graphs must be stored and kept in step |
| A second forward pass at an interval | leaves the training program alone | a third of a step each time, and no value for the step of a spike |

Rows' sums are added as exact integers, as held-out losses already were. So they need no place in the batch's tree, and the stage that has a metric's node reports it.
They travel in the step's totals, with no collective of their own.

Extra nodes could have changed bits in four ways: a dropout takes a random stream, a linear layer changes which layer counts as the output layer, a reshape can change the grain,
and an early read of a parameter changes the order of blocks in the digest. Tracing refuses the first three, and parameters are now ordered by the loss's nodes alone.
An imported module's metrics are translated after its whole loss, and are hidden from the patterns and the choice of splits, since those look at who reads a value.

`tokens_seen` counts positions, not targets. That is a function of the spec and the step, so no rank needs the log to know it, and a run from 0.1.0 has the right count when it resumes.

## Cost

A Llama with 4 layers, a width of 256 and 16,384 tokens, in bf16, on 8 rows of 128. The machine was busy, so these are CPU seconds of one rank, from 15 interleaved passes.

| Forward and backward | Least | Median |
|---|---|---|
| no metric | 0.208 | 0.227 |
| two metrics of the loss | 0.205 | 0.233 |
| accuracy | 0.217 | 0.236 |

We guessed that accuracy would be cheap from the start. It made a step 8 to 16 times as long, because `argmax` was a sort. It is now one pass.
It still needs whole logits, gathered from all TP ranks, where the loss alone takes them in chunks and split. With a vocabulary of 128,000 and rows of 2,048 that is 1 GB a row, so the built-in models don't report it.

Layers' norms took 0.025 s beside a step of 0.326 s, which is 0.08% at the default interval. This step has few tokens for its parameters, so a real one pays less.

A record grew by 60 bytes, to 289. A metric took 31 bytes, and a layer's two norms 76. Projected for 120,000 steps of a model with 27 layers and 5 metrics:
7 MB for the new keys, 19 MB for the metrics and 2.5 MB for the norms. Norms for each parameter at every step would be about 2 GB.
