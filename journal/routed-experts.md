# Routed experts

## The problem

Every mixture of experts was refused. The order of their arithmetic can never change, and had to suit Qwen3.5-35B-A3B: 256 experts of width 512
on a stream of 2,048, 8 a token, rows of 8,192 and 8 ranks a host. The goal was 70% of a dense model with the same active parameters.

All times here are from 4 Zen 5 vCPUs of a machine with a load of 20 to 50 on 32, with a quarter of the experts and of the row, so that each
expert still gets 256 tokens. Runs differed by 10% or more. The full shape was not run.

## The choices

| Question | Chosen | The other way, which was reasoned about and not built |
|---|---|---|
| One node for the MLP, or for a layer? | One `expert_linear`. Gates, biases, norms and LoRA are ordinary nodes around it. | One fused node moves about half the bytes, but needs a case for each kind of expert. A pass can still fuse these nodes with the same bits. |
| In which order are a token's results added? | By rising expert. It doesn't depend on the order of `topk`, and allows a running sum, or a ring between hosts. | By slot needs a buffer for every route. By a tree over the grain ties the work to the experts' owners. |
| Where is the routing weight applied? | Before the last layer, on a width of 512. | After it, backward must keep 537 MB a layer and row. |
| Who computes forward and `dx`? | Ranks on a host divide the sorted routes evenly. Only weight gradients stay with owners, and stealing helps there. | By owner, one rank has all the work when tokens agree. |
| How does the balancing loss act? | `add_gradient` at the router. | In the loss, it spoils held-out losses, turns `chunk_loss` off, and crosses every stage. |
| Where does the bias live? | In a parameter whose "gradient" is the counts, with its own rule and a quantum of 1. | A new kind of state needs its own digests, checkpoints and delay. |

## The order can be fast

GFLOP/s on one core, over forward, `dx` and the rounded weight gradient. They are the best of five, for the gate and up layer and then the down layer.

| Tokens an expert | int8 | bf16 |
|---|--:|--:|
| 256 | 327, 319 | 198, 202 |
| 4,096 | 347, 349 | 212, 194 |

## The profile

One rank's milliseconds in a pass of a bare layer, in int8 with integer sums. The dense layer took 339 to 353. The changes came together,
so each one's gain is that of its own calls, and the rest of the difference is partly the machine's.

| Calls | At first | Now | The change |
|---|--:|--:|---|
| the slices' gradients and copies | 50 | under 2 | halves are read and written in place |
| multiplying by the routing weights | 10 | 4 | broadcast operands are divided by rows |
| `top` | 4 | under 2 | ranks divide it |
| forward and `dx` | 262 | 206 to 212 | a token's row is rounded once before it is gathered |
| weight gradients | 145 | 113 to 115 | the same |
| waiting | 69 | 38 to 74 | |
| the pass | 701 | 490, 532 | |

`python -m benchmarks.experts --ranks 4 --count 64 --seq 2048`, as a share of the dense model's rate in forward and backward; medians of three:

| | Experts | All tokens choose the same 8 |
|---|--:|--:|
| a whole block, int8 and integer sums | 77% | 78% |
| a whole block, bf16 and the tree | 88% | 81% |
| `--bare`, int8 and integer sums | 58% | 57% |

**What is left.** I expected the gathers to be the cost, and planned a C kernel. They are 25 ms. The products are: they run at about 250 GFLOP/s in a
pass, and 330 alone. The likely cause is that each expert's weights come from main memory while they are packed, with nothing to hide that behind. So no C was
added. Quantizing the weights once a step, and packing straight from the routes' rows, are the next things to try. Decoding quantizes an expert's
weights again for every token.

## The cost is quantizing, not memory

That guess was mostly wrong. On one Zen 4 core, with 256 rows an expert:

| GOP/s, forward | 1,024 x 2,048 | 2,048 x 512 |
|---|--:|--:|
| weights from main memory | 284 | 297 |
| one expert again and again | 289 | 333 |
| weights quantized beforehand, from main memory | 351 | 379 |

A weight's quantizing serves only 256 rows, and takes a quarter of the product's time. Between a third and a half of that was waiting for loads, since a block doesn't stay in the first-level cache that it was prefetched into.

| Tried, on the four shapes of forward and `dx` | GOP/s |
|---|--:|
| before | 297, 288, 290, 280 |
| **kept:** prefetching into the second level | 305, 306, 300, 306 |
| that, and the next strip's rows in their order in memory | 305, 302, 300, 304 |
| blocks of B of 192 KiB | 298, 288, 286, 283 |

Widths of 768, 896 and 2,560 gained 4 to 10%. [The first level had been chosen on Zen 5](the-targets-row.md), together with another change, and I had no Zen 5 to try.

Not built: quantizing the experts once a step would gain a fifth of those products, for two more bytes a parameter. A gather in C that asks four rows ahead moved 10 to 13 GB/s, where NumPy's
moves 3 to 6 in a pass. That would save about 2% of a block, for two more kernels.

## Learning

Bytes of Tiny Shakespeare, 3 layers of 128 with 2 of 16 experts, Muon, 500 steps of 4,096 tokens. Held-out loss for seeds 0, 1 and 2:

| | Loss | Busiest expert of a row |
|---|---|--:|
| bf16, balancing loss 0.01 | 1.531, 1.527, 1.529 | 1.5 |
| int8 with integer sums, the same loss | 1.535, 1.510, 1.526 | not kept |
| int8 with integer sums, bias rate 0.001 | 1.547, 1.532, 1.534 | 1.6 to 1.8 |

A higher rate isn't better. With 8 experts in a toy, the busiest had 3.8 times the mean with no bias, 1.7 at 0.002, 2.7 at 0.01 and 3.6 at 0.03.

Those runs left no script, and their losses can't be checked. Also, with 2 of 16 experts a leaf under 256 tokens gives an expert fewer than 32 routes, and then its weight gradient is in bf16; the rows' length wasn't written down.
So `benchmarks.learning.architectures` repeats the comparison with 128 routes an expert, where a count at the kernels' calls put 93% of the linear layers' arithmetic in int8.
int8 was worse on each of seeds 0 to 2, by 0.5%, 1.0% and 0.2%. That looked like a bias, so I ran three more. They gave -0.7%, +0.1% and +0.4%. The mean of six is +0.24% with a standard error of 0.23%, so no bias is shown, and one of 0.8% is not ruled out.
[The benchmarks](earlier-benchmarks.md#experts-and-a-hybrid-in-int8) have every loss.

## Against PyTorch

Twice tuned PyTorch is missed. [That entry](architectures-against-pytorch.md) has the roofline and the profile.

## Importing

One function in transformers' experts interface imported the five target families at the first try. Transposed weights became a matter of storage.

A near tie can go one way here and the other in PyTorch. With twin experts planted, the import's check refused a right import, and the export's
differed by 28%. Both now let PyTorch take our choice where its scores are as high within 1e-4. My first test of that passed without it:
the jittered pass flipped routes too, and so excused the difference.

An import's `bias_rate` finds the bias by its place, and not by its name: a tensor with a number for each expert, added between the router and the choice, that no gradient reaches.
That covers DeepSeek-V3's buffer and ERNIE's frozen parameter. It leaves out gpt-oss's, which is in the routing weights too.
