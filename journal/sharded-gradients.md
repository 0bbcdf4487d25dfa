# Sharded gradients, in bfloat16

**Problem.** On 16 real hosts, the 2B model's gradients took 14.3 of a host's 25.3 GiB: a whole gradient for each
level of a replica's stack, and a whole inbox, with a place for every host's subtree. So two rows didn't fit in one pass. They ran as two
micro-batches, only the second backward pass could send, and the link was idle for a third of each step. A host sent 4 bytes a parameter.

**Decision.** Three changes, of which only the first moves bits, and only if the spec asks for it.

1. `train.gradients = "bf16"` rounds every node of the batch's tree.
2. Frames name their bucket and subtree. A finished subtree streams through a ring buffer, and owners add siblings as they arrive.
   This replaced the static plan of inboxes, and the early messages.
3. While the link is the limit, a rank Huffman codes the top byte of each value.

All times below are from a Zen 5 virtual machine with other jobs on the same cores. Read them as rough.

## Rounding every node

Rounding only what goes on the wire would make the bits depend on the layout. So leaves and sums are rounded wherever they are added:
in the product, between micro-batches, between a host's replicas, and at the owner. A parameter's uses and the loss still add in float32.

The first version left the product's C alone. It took one product for each leaf, with a bfloat16 output, and then added. That needed a
private temporary, from which other ranks can't steal work. Rounding both operands of each merge gives the same bits, since a node is then
rounded when it is read, and the kernel needn't know where a leaf ends. GFLOP/s of one core, best of 15, in two alternated runs:

| Weight gradient | One product a leaf | Inside the product | float32 sums, before and after |
|---|--:|--:|--:|
| 896 x 2560, 2 leaves of 2,048 | 383, 345 | 351, 374 | 373, 374 and 388, 378 |
| 768 x 256, 16 leaves of 256 | 296, 282 | 341, 330 | 377, 374 and 348, 377 |

## No plan, and no credits

An owner holds the largest subtrees that have arrived whole. In step, that is a few buckets. If every other host is a whole pass late, it is
half of the subtrees for every bucket, so half of the old inbox. Credits from the owners would bound it more tightly. They weren't built, for two
reasons. A fast host's link would stand idle until the slowest host began its backward pass. And a backward pass that waits for another
host's compute can deadlock once hosts hand layers to each other. So the cost model budgets for the worst case, which it works out on the tree.

A sender waits only for its own link, with one exception: replicas on one host add siblings before they send. If A's first subtree is the sibling of
B's last and the reverse, and both wait for ring space, each waits for the other. So such a subtree streams only if it is its replica's last.

The ring is first in, first out, and not a free list. Then a bucket has the same place in every step, and its calls are bound once.
A replica with several subtrees gets a ring of a whole gradient if memory is left over, so that a slow link can catch up during the next forward pass.

The estimate for the 2B model, on 16 hosts of 8 ranks in bf16, with the worst drift. In step, "exchange" is 3.5 or 1.8 GiB less.

| GiB a host | Gradients | Exchange | All |
|---|--:|--:|--:|
| one row, float32 gradients | 0.9 | 3.8 | 16.6 |
| one row, bfloat16 gradients | 0.5 | 2.0 | 14.3 |
| two rows in one pass, float32 | 1.8 | 3.8 | 23.0 |
| two rows in one pass, bfloat16 | 0.9 | 2.0 | 20.3 |

Small models, just before and after this change. Two alternated runs, with equal digests. The medians move more with the machine's load than with the code.

| Job | Median step, s | CPU seconds a step | PSS, MiB |
|---|---|---|---|
| S, 8 ranks on one host | 0.149, 0.115 → 0.124, 0.116 | 0.68, 0.63 → 0.68, 0.67 | 632 → 634 |
| S, 8 hosts | 0.206, 0.187 → 0.208, 0.197 | 1.04, 1.00 → 1.01, 1.02 | 903 → 866 |
| 3M parameters, 16 hosts of 4 | 0.240, 0.264 → 0.240, 0.192 | 1.55, 1.47 → 1.57, 1.51 | 2,349 → 2,110 |
| 3M parameters, 64 ranks on one host | 0.064, 0.100 → 0.068, 0.114 | 0.60, 0.61 → 0.62, 0.60 | 1,739 → 1,749 |
| 3M parameters, 64 hosts of 4 | 0.89, 1.34 → 0.59, 1.18 | 10.1, 10.0 → 10.0, 10.6 | 6,518 → 6,192 |
| M, 8 ranks on one host | 0.95, 3.15 → 1.12, 2.15 | 7.2, 6.9 → 7.4, 7.3 | 3,852 → 3,851 |

On those 64 hosts, turning the send window off took the CPU seconds from 10.1 and 11.3 to 9.2 and 8.9. So it still costs there, and it
[stays for the same reason](send-window.md).

With four of the 2B model's layers on 4 hosts of 2 ranks, PSS was 10,838 MiB with float32 gradients and 9,400 with bfloat16 ones. The estimates, without
a save's buffers, were 4.5% and 3.7% higher.

## Packing the exponents

On normal values with a scale for each row and column, the top byte holds 3.0 bits. So a bfloat16 takes 11.0 bits, and a float32 27.0.
NumPy's split and Zstandard's Huffman coder take 1.5 ns a value, and the way back 0.8 to 1.1. That is about 4 ns of a core for each byte saved, more
than a good network card costs, so always packing would lose. A rank packs only while two earlier buckets are unsent, and the older has waited 8 ns a byte.

Three of the 2B model's layers, one row of 256 tokens on each of 4 hosts of one core, bfloat16 gradients, in network namespaces:

| Link | Never packing: median step, s | MB a host sent | Packing when behind: median step, s | MB |
|---|--:|--:|--:|--:|
| 500 Mbit/s | 9.35, 9.10 | 406 | 8.23, 11.97 | 352, 346 |
| 1,200 Mbit/s | 4.61 | 406 | 4.45 | 376 |
| no cap | 3.32 | 407 | 5.20 | 405 |

The 11.97 and the 5.20 are of runs that another benchmark joined after two steps. Until then they took 8.2 and 8.8 s, and 3.6 and 3.2 s.
The bytes include the weights and TCP's headers. The first buckets of each step go unpacked, and they are a larger part of this short model than of a deep one.

Packing has since moved to C, and is always on between machines: see [cheaper bytes](cheap-bytes.md).
