# Sequence parallelism, by whole leaves

## The problem

Model S at TP 8 should keep 85% of the best layout's speed. One member's pass, timed alone on one
core with its waits taken out, already ran at 81% (136 against 167 GFLOP/s in bf16). Every member
repeated the norms and their gradients, which were 9% of its time, and
copied each finished sum whole, in float32.

## Options

| Option | Verdict |
|---|---|
| Split the tokens of each sequence, as Megatron-LM does | A gain's gradient is one chain through a sequence, so this needs another canonical order or one more exchange. Not built |
| Give each member whole leaves of the micro-batch | Chosen. A member's run of leaves is a subtree, so no bit moves |
| Join query, key and value into one product, to pack their input once | From the times of products of those widths, about 2.5% of a pass. Not built |

Between split layers, each member now holds only its own run of leaves. A sum over the grain
finishes only that run, and the next split layer gathers its input, as bfloat16 where it would round
it anyway. Unsplit parameters get their gradients through one more small tree. No operation knows
about this: the lowering only changes the number of leaves that it is given.

It needs a TP degree that is a power of two and divides the micro-batch's leaves. For other degrees,
equal runs are not subtrees, and the members repeat the work as before.

## Results

One member's pass at TP 8, alone on one core of a shared Zen 4, in GFLOP/s. These are probes, with
no waiting and no traffic between cores:

| | TP 1 | TP 8, 2 sequences, repeated | TP 8, 8 sequences, divided |
|---|--:|--:|--:|
| bf16 | 161 | 139 | 162 |
| fp32 on AVX2 | 86 | 70 | 77 |

With 8 sequences in bf16, a member's activations fell from 43 to 28 MiB.

`journal/experiments/divided_leaves.py` runs the passes of one step on 16 real ranks. On a quiet
Zen 3 machine with AVX2, in fp32, three runs took, in ms:

| TP | Sequences in a pass | Repeated | Divided |
|--:|--:|--:|--:|
| 1 | 1 | 599-702 | |
| 2 | 2 | 678-743 | 707-761 |
| 4 | 4 | 857-877 | 815-834 |
| 8 | 2 | 1,056-1,109 | |
| 8 | 4 | 1,085-1,161 | |
| 8 | 8 | not reached | 1,073 (one run; the others were cut off by the time limit) |

## The wrong guess

The guess was that the repeated arithmetic was most of the cost of TP. On that machine it was not.
Dividing gained 5% at TP 4 and nothing that can be told from noise at TP 2 or 8, and **TP 8 ran at
57-64% of TP 1, which misses the target.** The one-core probe predicts 90% for fp32.

The rest must come from what the probe leaves out: moving data between cores, and waiting for the
slowest member. A member of a group of 8 writes 150 MB of partial sums a step, reads as much from
the other cores, and gathers as much again, because S does only about 770 operations for each
float that its group sums. How the loss divides between traffic and waiting was not measured, and
bf16, where the gathers are half the size, was not measured on real ranks. Dividing stays for its
memory, and because it is no slower.
