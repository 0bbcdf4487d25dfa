# A TP group inside a host

**Decision:** members keep what they have in common once, in shared memory, and divide it by rows. A
split product pools its operands, not its partial sums. This is the third design. The first was a
plain all-reduce, and the second gave each member whole leaves.

Its claimed blocks have since given way to [work stealing](work-stealing.md).

## The problem

Model S at TP 8 should keep 85% of the best layout's speed. One member's pass, timed alone on one
core with its waits taken out, already ran at 81% (136 against 167 GFLOP/s in bf16). Every member
repeated the norms and their gradients, which were 9% of its time, and
copied each finished sum whole, in float32.

## The second design: whole leaves

| Option | Verdict |
|---|---|
| Split the tokens of each sequence, as Megatron-LM does | A gain's gradient is one chain through a sequence, so this needs another canonical order or one more exchange. Not built |
| Give each member whole leaves of the micro-batch | Chosen then. A member's run of leaves is a subtree, so no bit moves |
| Join query, key and value into one product, to pack their input once | From the times of products of those widths, about 2.5% of a pass. Not built |

Between split layers, each member held only its own run of leaves. A sum over the grain finished
only that run, and the next split layer gathered its input. It needed a TP degree that is a power of
two and divides the micro-batch's leaves. Otherwise the members repeated the work as before.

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

The guess was that the repeated arithmetic was most of the cost of TP. On that machine it was not.
Dividing gained 5% at TP 4 and nothing that can be told from noise at TP 2 or 8, and **TP 8 ran at
57-64% of TP 1, which misses the target.** The one-core probe predicts 90% for fp32.

The rest must come from what the probe leaves out: moving data between cores, and waiting for the
slowest member. A member of a group of 8 writes 150 MB of partial sums a step, reads as much from
the other cores, and gathers as much again, because S does only about 770 operations for each
float that its group sums. How the loss divides between traffic and waiting was not measured, and
bf16, where the gathers are half the size, was not measured on real ranks. 
Worse, it never applied to the main job. A host of the target has one to seven sequences for 16
ranks, so every member repeated every norm and kept every residual. The 2B model took 38 s for
4,096 tokens on 16 Zen 4 cores, about 38% of the peak.

## The third design: shared activations

A host has one copy of the weights, so any member can read all of a matrix. Then nothing forces a
split product to be divided along its sum.

- **Pooled operands.** Each member copies its slice of the input to shared memory, as bfloat16 in
  that precision. Then each takes the whole tree for one block of the result. For S at TP 8 a member
  writes 1.7 MB a layer in place of 8 MB. Where the summed axis is very long (the output layer's
  gradient), or there are few rows (decoding), partial sums are less traffic, and are still used.
- **Division by rows, after lowering.** A call that every member would make writes into shared
  memory, and each does some rows. A gain's gradient is divided by columns, so its chain through a
  sequence is unbroken: that is the "one more exchange" that ruled out splitting sequences before.
- **Waits come from the plan.** A member arrives right after a touch of shared memory, and waits for
  the others just before the first call that clashes with it. Two buffers share a place only if
  such a pair lies between them.
- **Slack for slow cores.** Weight gradients are put off to between an arrival and its wait, and the
  blocks of a large pooled product go to whoever is free.

The second design and this one, alternated three times on 16 cores of an idle Zen 3 machine in fp32
(`experiments/step_phases.py`, equal digests):

| | Whole leaves, ms | Shared, ms | MiB, before and after |
|---|--:|--:|--:|
| S, TP 1 (unchanged) | 731 (662-749) | 721 (663-784) | 1,231, 1,231 |
| S, TP 4 | 851 (838-874) | 792 (786-814) | 979, 877 |
| S, TP 8 | 1,060 (1,032-1,089) | 887 (873-888) | 1,128, 851 |
| two layers of the 2B model, two sequences, TP 16 | 6,950 (6,429-7,381) | 4,894 (4,767-5,118) | 11,198, 5,062 |

Step time against the design as built, with the ways taking turns in one run
(`experiments/sharing_variants.py`). These are probes in bf16 on 16 vCPUs of a Zen 4 machine whose
other vCPUs were busy:

| | S, TP 8 | 1B cut to 3 layers, TP 4 | 2B cut to 2 layers, TP 16 |
|---|--:|--:|--:|
| always partial sums | 1.14 | 0.99 | 1.17 |
| always pooled operands | 1.01 | 0.99 | 0.98, 1.01 |
| no gradient put off | 1.00 | 1.00 | 1.21 |
| no block claimed | not reached | 0.98 | 1.13 |
| twice as many blocks | 1.04 | 0.98 | 0.96, 1.02 |
| spinning 100 times longer before sleeping | 1.01 | | 1.00 |

So it matters for large groups, and not at all for four ranks of a wide model. S's blocks are too
small to cut again: each would pack the whole weight for 128 rows.

## What went wrong

- **The first timing showed no gain** (TP 8: 266 ms against 286, and TP 4 slower). Timing each call
  showed members busy for 191 to 292 ms in the same step. The loss was skew between vCPUs, which
  led to the put-off gradients and the claimed blocks.
- **Members' plans can differ.** With keys and values that span members, one member read the gathered
  heads in place while another copied them, so they freed the buffer at different times. That would
  have given wrong bits. The members compare a hash of their plans before each pass, and a property
  test stopped on it. Now all copy.
- **A member's own slice was added to everyone's rows.** The planner hands an addition to the call
  that makes one of its terms. Take a split tensor with as many columns as the group has members,
  plus one whole column that is broadcast: each member sees two plain arrays of one shape. So its
  slice became an addend of a product or a sum whose rows the members finish for each other, and the
  loss at TP 4 was 123.69 against 125.60. The random models had no axis that narrow, and the tests'
  message group added each member's own addends, which hid the same fault between hosts. It now
  checks that all members' addends are equal. The first fix looked only at the forward pass, and
  random models with narrow axes then found the fault in the gradient of a sum over such an axis.
  Now an addition is handed on only if every member makes the same one.
- **A guess about slow vCPUs.** Busy loops showed four vCPUs at half speed for their first 0.3 s only,
  so never sleeping might have kept them apart. It changed nothing.

## What is left

The forward pass of column-parallel layers can't be claimed, so a slow core still delays two ninths
of the work. With very uneven cores TP 16 lost 25 to 40% where TP 4 lost about 10%. Members of S's
group pack the same input three times for products only 32 wide; joining those would gain about 2%
on S and under 1% on the 2B model, and was not built.

A group that spans hosts has no shared memory. It went back to the first design, and repeats the
norms.
