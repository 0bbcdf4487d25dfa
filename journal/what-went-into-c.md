# What went into C

Figures are probes on one core of a shared Zen 4 machine.

## The problem

The system is to be Python, with native code only for measured hot spots. So every kernel was first
written in NumPy, with FMA emulated exactly. One forward and backward pass of model S over one
sequence, in fp32:

| Kernel | Seconds in NumPy |
|---|--:|
| `matmul` | 30.8 |
| `attention_backward`, `attention` | 3.2, 2.0 |
| activations | 0.20 |
| cross-entropy's passes over the logits | 0.084 |
| `column_sums` | 0.048 |
| norms | 0.037 |
| `rotary` | 0.007 |
| the whole pass | 36.4 |
| the whole pass with the C module | 0.088 |

Products and attention are 99%. But the rest add up to 0.38 s, four times the whole pass in C, so
moving only the first two was not enough. Even `rotary` would be 8%. This profile was taken after
the C was written, by switching back to the oracle; the first choice was made from operation counts.

## The choice

Everything that touches each activation or each parameter once a step is in C. What stays in NumPy,
written once: the float64 functions, random numbers (33 ns for a normal value), the permutation, and
the step that joins cross-entropy's leaves.

That last one was a wrong guess. It looked too small to matter, used the float64 exp, and took 5.6%
of a tiny model's step, which has 16 leaves of only 16 tokens. It now calls the float32 kernel.

The module is about 1,680 lines. The plan was 1,000. The excess is the checks and signatures, threads,
the thin product and attention's dropout.

## Kernels that wait for memory

`add` over 16 cold inputs read 6 GB/s a core with 16 cores busy. Prefetching each input 1 KiB ahead,
to the second-level cache, made that 10 to 12. A prefetch to the first level gained nothing, and with
2 or 4 inputs it lost up to 40%.

The backward pass computes an activation again for the next layer's weight gradient, and then read
the same inputs a second time to differentiate it. One call now does both, in 30 to 40% less time,
which is about 1% of a pass of S or of the classifier.

## Calls and threads

A kernel is bound once to its buffers and then called with no arguments. One table of signatures in
`job.h` drives both the shape checks and the splitting between threads, so no loop knows of threads.

Python starts the threads, but they wait inside C. A pool that handed work over through Python locks
was not built: a decoding step makes over 700 calls in 15 ms, and each handover would take the
interpreter lock on every thread. The caller takes any part that nobody has begun, so a thread with no core
delays nobody, and a second caller that finds the threads busy works alone.

## Can the tests fail?

A build with `-ffp-contract=fast` fails 18 of them, and the start-up test refuses it.
