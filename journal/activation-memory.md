# Where the memory goes

The goal was no more memory than PyTorch's fastest set-up. It is nearly met on the 1B model, and missed on M and GPT-2.

## One row of the 2B model

MiB that are live at the start of backward, in bf16 at TP 8, counted from the program:

| | MiB | Could it go, with the same bits? |
|---|--:|---|
| the gate and up products, float32 | 2,912 | The activation reads all 32 bits. Computing them again is a sixth more arithmetic |
| residuals, float32 | 1,040 | Half could, for 3% more arithmetic. Not built |
| the norms' results | 530 | **Gone.** A group now recomputes them, just after a call that it already waits for |
| queries, keys, values and attention's result | 650 | They are bfloat16 already. At TP 16 the values weren't, which cost 130 |
| the logits' gradient, bfloat16 | 125 | The weight gradient is one chain through a row's tokens, so chunks can't be added. Computing the logits again is a third more for that layer |

With packed operands and gaps, the arenas went from 5,916 to 5,508 MiB.

## Holes

First fit in the order of time put kept values above temporaries, which then left holes. Now what is live at the fullest moment is stacked from one end, longest-lived
first, and the rest comes from the other end. A deferred weight gradient's panels are also packed only when it runs. MiB for a TP group of 16, counted from the program:

| | First fit | From both ends | With late packing | Least possible, before late packing |
|---|--:|--:|--:|--:|
| one row of the 2B model, int8 | 6,014 | 5,533 | 5,489 | 5,532 |
| eight rows of 1B, bf16 | 4,378 | 4,012 | 3,884 | 4,011 |
| one row of six layers of 2B, bf16 | 2,095 | 1,892 | 1,849 | 1,892 |

Placing takes about 25 ms more for the 2B model.

## Why smaller models take more than PyTorch

PyTorch is fastest there as one process, with one gradient and a few rows at a time. We are fastest
with many replicas, and each has its own rows and its own gradient buffers.
TP can't join all the cores, because 12 heads allow only 4. GPT-2 on 16 Zen 3 cores in bf16, without
rotation, one run each:

| Layout | ms a step | MiB |
|---|--:|--:|
| TP 1 x 16 | 3,982 | 7,501 |
| TP 2 x 8, the default | 3,306 | 6,004 |
| TP 4 x 4, micro-batch 4 | 3,656 | 4,498 |
| 4 ranks of 4 threads, micro-batch 8 | 5,136 | 2,673 |

PyTorch took 3.8 GiB on Zen 4, so parity costs a third of the speed. We kept the speed. A model that
doesn't fit gets the leaner layouts by itself.

[Work stealing](work-stealing.md) made TP cheaper in wide models. Three layers of 1B took 4,485 ms and 8,082 MiB
at TP 4, and 4,221 ms and 6,122 MiB at TP 16 with micro-batch 8 (one run, without rotation). So a doubling of the
group is now charged 36 over the width, in place of 1.4 over its root, and the 1B model gets TP 16: by the
estimate 23.2 GiB, in place of 28.7. PyTorch took 22.0. The first try was 20 over the width, which moved M to TP 4.
That saved 30% of its memory but, once replicas rotated over the cores, lost 18% of its speed.

## First touch

The first step on real hosts took 25 s longer than the others, and the trace blamed lowering. Lowering takes
0.3 s. The rest was the first touch of memory: these virtual machines hand freed pages back to their host.
Touching 4 GiB took 0.5 s straight after freeing it, and 6.5 to 8.6 s after a pause of 3 s or more.

So the fork server now keeps the activations' pages from one generation to the next, if the ranks, TP degree and
micro-batch stay the same. It gives back what the new assignment doesn't need. In a small probe on a busy machine,
with 3.1 GiB of activations and the new ranks held up for 5 s, the first step came after 1.7 and 2.2 s, against 2.8 s in
one run without. With no delay there was no gain. It doesn't help a job's first start. Weights, gradients and optimizer
state are still made anew.
