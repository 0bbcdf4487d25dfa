# Muon on sharded state

**The problem.** Muon orthogonalizes each matrix's update as a whole, with five Newton-Schulz iterations. Here a matrix's rows have up to
a thousand owners, no sum may depend on the layout, and the target's step of 12 s may grow by 5% at most.

## The roofline

The target has 182 hidden matrices, 78 of them 7,168 by 2,560. An iteration on n by m is `G = X X^T`, `G G`, and a product with X.

| | FLOP | Of the step's 4.6e15 |
|---|---|---|
| every product in full | 1.13e14 | 2.5% |
| half of the two symmetric ones | 8.0e13 | 1.7% |
| the busiest of 64 hosts, which has two large matrices, times 64 | 1.0e14 | 2.2% |

That host also receives 73 MB and sends them back: 0.12 s at 10 Gbit/s. So `plan` projects 0.37 s, or 3% of 12 s, if the products run at the rate of the
step's own. Nothing has to be hidden behind other work.

## Where the products run

Only the last was built. The others fell to arithmetic.

| Option | Cost on the target |
|---|---|
| Every replica does every matrix | 64 times the arithmetic, which is more than the step |
| A matrix to one rank | 182 of 1,024 ranks work, and a large matrix takes about 3 s |
| Owners keep their rows, and add their parts of G | a sum over owners, which would need a tree of its own in the spec, and five all-reduces of 13 MB for each matrix |
| Whole matrices own their state on one host | no extra traffic, but a host's part of the reduce-scatter comes all at once instead of evenly, and the partition depends on the optimizer |
| **A home host for each matrix, with the state left where it is** | two bfloat16 copies of the matrix cross a link, over connections that exist already |

At the home, ranks take tiles from one list by an atomic counter. No sum crosses a tile, so nothing here is in the spec. The phases of several
matrices are interleaved, so a rank rarely waits for the end of one. The same list serves two large matrices on 16 ranks and hundreds of small ones on one host.

## The arithmetic

It needed no new kernel. The momentum and the update are each one call of `sgd`. The product kernel can add X to its result but not `a X`, so each
iteration leaves the factor `a` out, and the polynomial's constants make up for it. That saves a pass over X.

The norm could be folded into those constants too, since it is the root of G's trace. It is a pass of its own because `G G` has the gradient's fourth power, which
can leave float32's range. It takes under 1% of the time.

Only the learning rate that matches AdamW's size is offered. It is symmetric in rows and columns, so it doesn't matter that a `RowLinear` is stored transposed.

**A wrong guess.** The first test asked for weights within 2% of PyTorch's, relative to how far they had moved, and one matrix was 7.5% off. Newton-Schulz multiplies small
singular values by up to 485, and bfloat16's roundings with them. Against float64, after six steps on the same gradients:

| | query | key | value | out | gate | up | down |
|---|---|---|---|---|---|---|---|
| samebits | 4.4% | 2.3% | 4.6% | 8.3% | 2.3% | 2.4% | 2.4% |
| `torch.optim.Muon` | 4.3% | 2.6% | 4.2% | 8.5% | 2.4% | 2.4% | 2.5% |

So the test now asks that the distance from float64 is about PyTorch's.

## The tiles

All of these are from a very busy machine (Zen 5, one thread, its CPU time), where the same call varied by a factor of two within a minute.

| One iteration on 7,168 by 2,560 | Three runs, in turn, in seconds |
|---|---|
| whole products, with no use of symmetry | 0.75, 0.87, 0.78 |
| tiles of 384 | 0.73, 0.61, 0.73 |
| tiles of 512 | 0.80, 0.65, 0.84 |
| tiles of 640 | 0.70, 0.69, 0.67 |

Symmetry could save 29%, and tiles save about 12%: those on the diagonal are computed in full, and each packs its own operands. The sizes can't be told apart, so the
smallest is used, which gives 16 ranks 28 tiles of G. In a quieter minute, tiles of 512 to 1,280 ran at 262 to 275 GFLOP/s of useful work, beside 300 for one large product.
On eight real ranks, as one host and as two, with the machine several times oversubscribed, a layer of the target ran at 156 to 199 GFLOP for each CPU second, and at 65 to 168 for each second of a rank's wall time.

**Not done.** A matrix over several hosts (past 78 hosts the time stops falling), and moving homes away from a slow host.

## Strips on shared panels

Newton-Schulz turned out to be [most of the work beside the passes](three-times-pytorch.md#beside-the-passes-on-many-hosts), and packing about 8% of it. So the square tiles were replaced.
A phase of its own now packs a product's right operand. Tiles can then be strips of 128 rows, which start at the diagonal and so waste less there.
GFLOP/s of useful work on one Zen 4 core, as medians of at least nine iterations in turn:

| Matrix | Squares of 384 | Strips of 128, as kept | Of 64 to 256, with other widths |
|---|--:|--:|--:|
| 7,168 by 2,560 | 164 | 176 | 172 to 179 |
| 2,560 by 7,168 | 168 | 177 | 176 to 184 |
| 640 by 2,560 | 140 | 155 | 155 to 157 |
| 512 by 2,048 | 131 | 140 | 141 to 144 |

The peak is 229, and I had expected 195. Whole orthogonalizations in separate processes gained 4 to 5% on three large shapes, and nothing on the smallest.
The panels take 4 bytes for each value of a queue's largest matrix, which is 70 MiB for the 2B model.

## Measured on separate machines

**Tokens to a loss.** `benchmarks/learning/scratch.toml`, cut to 300 steps (20M tokens) with 50 of warm-up, in bf16, one seed:

| Optimizer | Rate | Held-out loss in the log, at steps 100, 200 and 300 |
|---|--:|---|
| AdamW | 1.5e-3 | 5.90, 4.83, 4.51 |
| AdamW | 3e-3 | 5.86, 4.84, 4.46 |
| AdamW | 6e-3 | 6.00, 5.00, 4.57 |
| Muon | 3e-3 | 4.88, 3.90, 3.60 |
| Muon | 6e-3 | 4.55, 3.57, 3.20 |

Muon's training loss had passed AdamW's last one by step 120, so with 40% of the tokens. A run this short flatters it: AdamW is still in its steep stretch, and
reaches 2.9 by step 500 of the full schedule. Muon's best rate may be higher than the two tried.

**Its share of a step.** The 2B model on 16 hosts of 8 vCPUs, in int8 at batch 30: the update took 9.2 s of a traced step of 55 s, where AdamW's takes 0.5 s.
The next step took 49 s, against about 35 s with AdamW on like machines. That is a sixth to a third of a step, on an eighth of the target's cores and a sixth of its batch.
Scaled by cores, 9.2 s would be 1.1 s on 1,024, or 9% of a 12 s step, where `plan` projects 3%. So the goal of 5% is not shown, and is probably missed.
