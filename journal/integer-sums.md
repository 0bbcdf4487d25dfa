# Integer sums, and rows that are claimed during the step

## The problem

On 64 real hosts, 0.2.0 kept 58% of the hosts' summed solo rates with 180 rows of the 2B model, and 31% with 63. Most of the loss was waiting for the
slowest host. The tree ties each row to a place in a sum, so a host that takes rows out of turn must keep and send a gradient for each. Only a sum that
is exact in any order lets any host take any row. [The first try](tree-or-fixed-point.md) scaled by the last step's maximum, and overflowed.

## The arithmetic

The starting point was a simulation in PyTorch: quanta from a running root mean square, with rows times columns, and floats for step 1, norms and
embeddings. What was built differs in five ways. These were argued, not measured, unless a figure is given.

| Choice | Instead of | Why |
|---|---|---|
| one quantum a row, from the row's mean magnitude | rows times columns, from the root mean square | a row has one owner, so nothing is reduced across ranks. One column 100 times too large among 576 raises the root mean square 4.3 times, and the mean 1.17 times |
| every parameter, even norms and embeddings | the tree for some | one mechanism. An embedding's untouched rows cost a byte for 256 values |
| a floor from the parameter's peak | a fixed floor | any row may then jump to 8 times the last peak, which is what a rare token's row does |
| a pass that measures step 1's first leaf | the tree in step 1, or a fixed first quantum | the tree would send 8 GB for each row. A fixed quantum is wrong for a loss of another scale |
| an offset for each leaf before rounding | plain rounding | see below |

**The offsets.** The quantum is sized for leaves that are mostly noise, which add up as the root of their count. Where leaves agree, each is smaller than half
a quantum, and all round to zero together. The output layer's rare rows are such a case, and 7% of them were over half wrong in the simulation. Leaf `l` of `N` therefore
adds `(l + 0.5) / N - 0.5` first. For equal leaves the sum is then right to one quantum, and it costs an FMA in place of a multiplication. Summing the leaves' own
magnitudes would also have worked, but needs a second sum for each row.

**What went wrong.** The first rule let a quantum fall to its floor in one step. The runs of 5,000 steps then had 4 to 10 steps with a saturated value, and the three that we looked at
in SmolLM2 were all in norms' gains. A row of one element has a sum of zero by chance now and then, and its next value finds no room. The same rule had a worse flaw, which a reviewer found:
if the first leaf was masked and the loss tiny, every sum was zero, so no quantum ever changed and nothing was learned. Now a quantum falls by a quarter at most, falls after
sums of all zeros too, and the first quanta come from the first leaf that has a gradient.

## How it learns

Held-out losses for seeds 0 to 2, with `benchmarks.learning`. "First rule" is the one before a quantum's fall was limited.

| Task | Float sums | Integer, first rule | Integer, as built |
|---|---|---|---|
| 7.2M from scratch, 5,000 steps, AdamW | 2.3510, 2.3412, 2.3503 | 2.3531, 2.3430, 2.3518 | 2.3535, 2.3409, 2.3510 |
| the same with Muon | 2.2464, 2.2494, 2.2539 | 2.2554, 2.2487, 2.2558 | seed 2 only: 2.2557 |
| SmolLM2-135M, 200 more steps, AdamW | 2.7390, 2.7365, 2.7356 | 2.7391, 2.7365, 2.7355 | 2.7391, 2.7364, 2.7354 |

The means differ by 0.001 to 0.003 from scratch, where seeds differ by 0.008 to 0.010. They are higher in all three comparisons, so there may be a cost of about 0.1%.
The two missing Muon runs were lost with their machines. [With the delay](one-step-late.md#how-it-learns), all three seeds ran with the final rule.

With that rule, 5 to 9 of the 5,000 steps still cap a value, all in the embedding. We take those for a rare token's row that wakes.

## Claims

A replica asks rank 0 for its next leaf when backward begins. It must know by then whether this pass is its last, or its sums could not leave during the pass, and 1.2 GB take
4 s on the link. Rank 0 turns a replica down if the others would finish all that is left before it finished one. Without that rule the slowest host may take a step's last row.
In traces of 16 hosts, a replica waited for answers for 0.01 to 0.1 s in two steps.

A pass is one leaf. Several would need the rounding inside the product's tree over leaves, and `train.leaf_rows` already makes passes larger.

## The coder

Per value, for 330,000 sums with heavy tails, from main memory, on a loaded Zen 5. Each figure is one run, and Huffman's own ranged from 2.0 to 3.1 ns in all.

| Coder | Encode, ns | Decode and add, ns | Bits |
|---|--:|--:|--:|
| a byte each, then Zstandard's Huffman coder ([the code](experiments/huffman_sums)) | 1.96 | 1.09 | 5.18 |
| Rice's code by bit planes, in blocks of 64, as one stream of bits | 1.48 | 0.72 | 5.24 |
| **the same in groups of 256, with the planes on whole bytes** | 0.89 | 0.47 | 5.19 |
| that with AVX2 | 1.06 | 1.52 | 5.19 |
| that in plain C | 11.3 | 11.6 | 5.20 |

We had expected 0.35 ns each way. Moving masks to general registers is most of what is left. By these figures Rice's code saves about 0.4 s of a host's step on the 2B model. On 16
real hosts that was lost in the noise. Arm has no instruction to gather bits, so there it is probably slower than Huffman's; it wasn't timed.
