# The int8 scheme: blocks of 128, rotated, and the output layer in bf16

An int8 product has to keep 98% of bf16's drop in held-out loss when a published model is trained further. The open choices were the
block's length, the rotation, what short leaves do, and which products stay in bf16.

The products were simulated in PyTorch on a few CPU cores ([experiments/int8_scheme](experiments/int8_scheme)), on the prose of
[the learning runs' corpus](../benchmarks/learning/corpus.py). These probes are small. They chose the scheme, and don't prove it:
that is the job of [the runs in the product](../benchmarks/learning/runs.py). Larger probes from scratch were planned for a GPU, but none was to be
had. So nothing here is from scratch, and the learning rates of those runs were chosen by custom, without a sweep.

Unless a row says otherwise, int8 means: operands rounded to bfloat16, the signs 0x7888 on each 16 elements, a Hadamard rotation of
each 32, and a scale for each 128, in all three products of every linear layer.

## Error in one pass

One batch of 4 rows of 256 tokens, against fp32. Each cell has the KL divergence of the predictions, and then the relative error of the
median and of the worst weight matrix's gradient.

| Products | SmolLM2-135M | distilgpt2 |
|---|---|---|
| bf16 | 0.0001, 1.60%, 3.8% | 0.0008, 4.05%, 8.2% |
| bf16, with every node of the linear layers' batch tree (4 leaves) rounded to bfloat16 | 0.0001, 1.63%, 3.9% | 0.0008, 4.05%, 8.2% |
| int8 | 0.0063, 9.4%, 66% | 0.0069, 12.0%, 22% |
| operands not rounded first | 0.0062, 9.7%, 57% | |
| no signs | 0.0059, 9.6%, 36% | 0.0077, 12.3%, 22% |
| neither | 0.0059, 9.7%, 37% | 0.0062, 12.4%, 22% |
| random signs | 0.0062, 9.5%, 65% | 0.0067, 14.2%, 19% |
| rotation of 16 | 0.0057, 9.3%, 31% | 0.0079, 16.6%, 37% |
| no rotation and no signs | 0.0284, 23.4%, 203% | 0.0449, 76.9%, 198% |
| blocks of 64 | 0.0044, 7.6%, 24% | 0.0051, 8.3%, 12% |
| blocks of 256 | 0.0131, 11.6%, 148% | 0.0088, 19.6%, 48% |
| leaves of 16 and 43, padded with zeros | 0.0058, 8.9%, 44% | 0.0060, 11.6%, 21% (a) |
| forward in bf16 | 0.0001, 3.8%, 12% | 0.0008, 8.9%, 20% (a) |
| output layer in bf16 | 0.0055, 8.9%, 67% | 0.0014, 6.9%, 10% |
| that, with no signs | 0.0052, 9.1%, 37% (a) | 0.0015, 8.5%, 14% |
| that, with no signs and no rounding first | | 0.0015, 6.5%, 10% |
| that, with blocks of 256 | | 0.0017, 7.3%, 10% |
| only the output layer's forward product in bf16 | | 0.0014, 10.0%, 17% |

(a) With no signs, and operands not rounded first.

## Continued training

AdamW at a peak rate of 1e-4, with 512 tokens a step: 50 steps for distilgpt2 and 35 for SmolLM2. The loss is on 4,096 held-out tokens, in
fp32. In brackets is the share of bf16's drop with the same seed.

| Products | distilgpt2, from 4.1439 | SmolLM2, from 3.2162 | SmolLM2, second seed |
|---|---|---|---|
| bf16 | 3.6584 | 3.1151 | 3.1232 |
| int8 | 3.6860 (94.3%) | 3.1189 (96.2%) | |
| blocks of 256 | | 3.1201 (95.1%) | |
| **output layer in bf16** | 3.6599 (99.7%) | 3.1175 (97.6%) | 3.1224 (100.9%) |
| that, with no signs | 3.6597 (99.7%) | | |
| that, with blocks of 256 | 3.6585 (100.0%) | | |
| that, with blocks of 64 | | 3.1144 (100.7%) | 3.1209 (102.5%) |
| that, with every forward product in bf16 | | 3.1153 (99.8%) | |
| only the output layer's forward product in bf16 | 3.6852 (94.5%) | | |
| only its weight gradient in bf16 | 3.6874 (94.0%) | | |
| only its input gradient in bf16 | 3.6591 (99.9%) | | |

SmolLM2's drop is only 0.1, and one scheme's share differs by 3 points between the seeds. So its columns can't rank schemes that are closer than that.

## The choice

- **The output layer stays in bf16.** In int8 it costs distilgpt2 5% of its drop. The first guess was the forward product, which makes four
  fifths of the KL divergence, and the second was the weight gradient, whose operand is mostly tiny values. Both were wrong: the
  loss comes from the input gradient, which sums over the vocabulary. Keeping only that product in bf16 would be faster for small models. It has
  been tried on one model with one seed, so it is the next thing to test and not the rule. [`int8-full`](int8-full.md) later quantized all three, with one exact entry for each token.
- **Blocks of 128.** Blocks of 256 double SmolLM2's KL divergence and its worst gradient error, though training didn't clearly show it. Blocks of
  64 have less error, and are what to try if a longer run misses the bar.
- **The rotation is needed.** Without it the gradient's error is 2.4 to 6 times as large.
- **The signs showed no gain.** They were expected to help the weight gradient, where a channel's mean would otherwise become one spike. The
  medians and the training didn't move beyond the noise, and SmolLM2's worst matrix got worse. They cost no time.
- **Rounding operands first, and short padded leaves, cost nothing** that these probes can see. Nor does a bfloat16 batch tree, but it had only 4
  leaves, and wasn't trained with.

## In the product

[The benchmarks](benchmarks-of-0.2.0.md#how-well-each-arithmetic-learns) have the runs that decided it. The rates were first swept in bf16, on seed 0:

| Held-out loss | 5e-5 | 1e-4 | 2e-4 | 4e-4 | 8e-4 | 1.6e-3 |
|---|--:|--:|--:|--:|--:|--:|
| SmolLM2-135M | 2.7920 | 2.7578 | **2.7390** | 2.7474 | 2.8081 | 3.0077 |
| distilgpt2 | 3.2205 | 3.1642 | 3.1142 | **3.0875** | 3.1037 | 3.1915 |

From scratch the sweep ran only 300 of the 1,526 steps: 4.365 at 1.5e-3, **4.325** at 3e-3, and 4.450 at 6e-3.

SmolLM2 had looked borderline, so blocks of 64 ran beside blocks of 128. They ended at 2.7401, 2.7373 and 2.7365 against 2.7399, 2.7376 and 2.7365:
no difference. The probe's 97.6% was its noise, and the blocks stay at 128.

From scratch, the first two int8 results that we compared were 0.36% and 0.61% above bf16 with the same seeds, which looked like a miss. The third was 0.40% below.
Runs part early, in the steep stretch before step 300, and keep some of the lead or lag that they got there. So pairing by seed removes little noise, and three seeds
can't see a gap under about half a percent.
