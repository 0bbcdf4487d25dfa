# Judging integer sums by their own noise

## The problem

A step got a second try after a drop only if a quantum was over every term of the whole model. Two model testers showed what that misses.
One parameter's drop of 100 left its gradient with an error of 301%. And with 4,096 leaves, the floor after one outlying row left the next step's whole gradient with one of 144%.

## The decision

Each owner estimates its rows' error from their quanta and the count of terms, and caps it by each row's own norm. A step is computed again if a parameter's error is over a third of its norm.
Only the noisy and the saturated parameters get new quanta. The spec's key is `judged_sums`.

`experiments/judged_sums.py` has the jobs. I first measured each candidate's estimate beside the true error, with no second tries. These are the shares of steps in which any parameter was over the limit, with one seed.

| Job | True error over 25%, 35% | By rows | By values | A quantum over the parameter's terms |
|---|---|---|---|--:|
| AdamW, 16 leaves | 0.7%, 0.3% | 0.7%, 0.3% | 0.7%, 0.3% | 0 |
| 2 leaves | 1.5%, 0.5% | 1.2%, 0.5% | 1.0%, 0.5% | 0 |
| Muon and the delay | 0, 0 | 0, 0 | 0, 0 | 0 |
| 256 leaves | 0, 0 | 0, 0 | 0, 0 | 0 |
| LoRA on a random base | 4.5%, 1.0% | 12.1%, 3.0% | 7.1%, 2.0% | 0 |
| 32 experts | 0.5%, 0.5% | 1.0%, 0.5% | 1.0%, 0.5% | 0 |
| a hybrid | 0, 0 | 0.3%, 0 | 0.3%, 0 | 0 |

| Option | Why not |
|---|---|
| A cap for each value | It is a little closer, but needs a clipped copy of the gradient. The cap by rows takes one pass and no copy. |
| A limit of a quarter | LoRA would compute one step in eight twice, for noise that has no bias and is no larger than the step before's. |
| Only "a quantum is over the parameter's terms" | It never fired by chance, where the earlier entry had guessed that it would. But it needs a drop of 16 at the least, and far more if terms have heavy tails. It stays as a second test, for sums that are rounded away whole. |
| New quanta for all parameters, as before | A fresh quantum is the same for all rows, so it is coarser than the state's for the small ones. |
| Counting the terms that aren't zero | The estimate would be closer for sparse rows, but every accumulator and frame would have to carry the count. |

I feared that thousands of experts would have some matrix over the limit in every step. A layer's experts are one parameter, so they are judged together.

## With the rule

| Job | Steps | Second tries: before, now | Worst error of a parameter | Last tenth's loss |
|---|--:|--:|--:|--:|
| AdamW, 16 leaves | 300 | 0, 1 | 35%, 35% | 2.1885, 2.1884 |
| 2 leaves | 600 | 0, 4 | 86%, 31% | 2.3879, 2.3880 |
| Muon and the delay | 300 | 0, 0 | 23%, 23% | 2.1710, 2.1710 |
| LoRA on a random base | 200 | 1, 9 | 41%, 27% | 5.1375, 5.1373 |
| 32 experts | 200 | 0, 1 | 52%, 25% | 2.3402, 2.3296 |
| LoRA on SmolLM2-135M, 8 leaves | 40 | 1, 2 | 25%, 18% | 4.3974, 4.3974 |

The two LoRA rows are from before the next section's change. Nothing larger was measured.

## What a tester then found

I had concluded that jobs compute 0 to 4% more steps, from models of two layers. A model tester took 32 layers with LoRA and a batch of 4, and 54 of 100 steps had a second try: any one of hundreds of parameters costs the step.
These are second tries in 60 steps, and the bits of a coded value, at a width of 32 or 64.

| Rule | 32 layers, LoRA | 32 layers, batch 2 | 2 layers, batch 16 |
|---|---|---|---|
| as above | 26, 7.6 bits | 4, 5.9 | 1, 6.0 |
| a limit of a half | 15, 7.3 | | |
| quanta rise by an eighth a step, once within 8 times of their aim | 7, 7.5 | 2, 6.5 | 0, 6.6 |
| adapters' quanta are 4 times finer | 3, 8.9 | | |
| **8 times finer** | **1, 10.0** | | |

Adapters' sums are few bytes, so they get the finer quanta. The slow rise would cost every dense job a tenth more traffic, so I left it out. Dense jobs with tiny batches still compute up to 12 steps in 100 twice.

The tester also hid a drop behind one large value, since every parameter was held to a usual sum of its largest terms. Only those of up to 16 values are now.

## Better foresight, tried again

These are second tries in 100 steps after the first, in the reference, on rows of bytes from Shakespeare. Two figures are of two seeds.

| Width x layers | Batch | Optimizer | The rule | Quanta twice as fine | Four times | They rise by a quarter a step at most |
|---|--:|---|---|---|---|---|
| 32 x 32 | 2 | AdamW | 10, 3 | 1, 1 | 0, 1 | 2, 1 |
| | 4 | | 11, 16 | 4, 4 | 0, 2 | 2, 2 |
| | 8 | | 13, 12 | 6, 4 | 3, 0 | 4, 2 |
| | 2 | Muon | 6, 3 | 0, 0 | 0, 0 | 0, 1 |
| 256 x 12 | 2 | AdamW | 2, 2 | | | 0 |
| | 8 | | 1 | | | 0 |
| | 4 | Muon | 0 | | | |

I had blamed the tiny batch, but a batch of 8 was no better. The toy of width 32, with rows of 32 tokens, is the exception. At a width of 256, with rows of 256, every second try came within the 20 steps of warm-up.
Each cure costs every job bytes in every step, and a slow rise would prolong [the dear first steps](what-lockstep-lost.md#on-real-hosts) about threefold. So the rule stays.

With the delay, step 2 could take its quanta from step 1's first try, and so be computed once. That saves one try in a run's life, and would make one open step's try depend on another's in both kinds of step. It wasn't built.

## The time

Old against new, alternately, four runs each on an idle machine with 32 cores. The new side also had other fixes, and not yet the finer adapters.

| Job | Before | Now |
|---|---|---|
| `benchmarks/small.toml` with integer sums and `int8-full`, 8 ranks, the first 60 steps | 46.0, 47.7, 48.7, 47.1 s | 49.7, 48.2, 53.0, 55.6 s |
| Muon on four hosts of a fleet, 14 steps | 44.1, 41.0, 43.3, 48.9 s | 42.1, 40.7, 45.7, 40.5 s |
| AdamW on four hosts in lockstep, 12 steps, three runs on later code | 37.2, 33.2, 35.0 s | 38.4, 36.8, 37.1 s |

The first is 8% slower, and 4 of its 60 steps had a second try, which is about that much. The second had the same digests as before, and no difference shows. The third had one second try.
I had meant it to time a fleet without the delay, but it took lockstep, so that is not timed.

## What it doesn't mend

- **Rows of very different sizes.** With AdamW, a layer whose rows' gradients span 10^6 learned as with floats. With spans of 10^9 and 10^12 the smallest rows didn't: the mean error of a weight was 0.048 and 0.072, against 0.000.
  All rows share the parameter's floor, and they add too little to its norm to be seen. [Rows have since got their own floors](own-floors.md). Columns that span 10^12 learned as with floats.
- **A dead input** keeps its layer's quanta at the floor, which costs bytes. Leaving weights with `v` = 0 out of the smallest would end that. But a tiny column has `v` = 0 too until the floor has shown it, so it would never learn. I didn't build it.
