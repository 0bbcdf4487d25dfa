# Where a step's time goes

The goal was twice the speed of tuned PyTorch. It is missed on both models.
[docs/performance.md](../docs/performance.md) has the figures; this is why.

## The goal was set on a machine with more room

On the Zen 5 machine where the goal was set, PyTorch trained S at about 28% of the fp32 instruction
peak and 20% of the bf16 one. Zen 3 and Zen 4 have half that peak a core, and PyTorch loses much less
than half its speed there: it reaches 39 to 54% of the peak in fp32, and in bf16 about 30% on S and
47% on M. Twice that is about 80% or more of the peak for a whole step, in all but bf16 on S.

## A profile

S in bf16, 16 ranks on 16 Zen 4 cores, `perf record`, in a quiet moment of a shared machine. The run
made 73,287 tokens/s, 56% of the peak that was measured just after it.

| Share of the busy samples | Where |
|--:|---|
| 69% | the product's inner loop |
| 9% | packing operands, and the rest of the product |
| 8% | attention, outside that loop |
| 7% | activations, norms, rotary, cross-entropy and adding gradients |
| 4% | Python and NumPy |
| under 1% each | BLAKE3, AdamW, the operating system |

The inner loop runs near the instruction peak, and nothing else is over a tenth. Removing all of the
packing and all of Python would gain 15%.

## Noisy cores cost more than any of these

The same layout gave 63,891 tokens/s and, a minute later, 43,545. M gave 4,085 in a quiet moment and
2,219 while other work shared the machine; PyTorch, as one process with 16 threads, went from 2,917
to 1,969. Ranks are pinned and their shares are equal, so a step takes as long as the slowest core.
Replicas now [take turns on the cores](taking-turns.md), which gained 12 to 34%. A whole step is
then at 65 to 69% of the peak on 16 cores, against about 77% for one rank's passes alone.

Our first comparisons were made while the machine was loaded, and they misled in both directions.
The classifier showed 2.42x PyTorch, and 1.15x once the machine was quiet; S in bf16 went from 1.46x
to 1.77x, with the turns added in between. S in bf16 on 32 cores first showed 2.09x, with the peer's set-up for
16 cores. A sweep for 32 found a better one, and the ratio fell to 1.97x.

## What is still slow

- **TP 8** runs at two thirds of TP 1. One member alone loses at most 10%, so the rest is probably
  traffic between cores, and waiting at each layer for the slowest of eight. Turns can't help with that.
- **The 1B model** has 256 tokens a rank, so each rank packs every weight, and writes a whole gradient,
  for little arithmetic. TP 2, 4 and 16 gave 342, 353 and 245 tokens/s against TP 1's 337, in single
  runs of two steps. In each run at TP 1 one step took 4.5 s longer than the rest. We take that for the
  first checkpoint's copy into 13 GB of untouched memory, but didn't confirm it. The other steps were
  3 to 10% faster than PyTorch's.

## Memory

In bf16 the fastest PyTorch set-up is one process, with one copy of everything: 4.7 GiB for M. We
take 13.7, mostly the activations of 16 replicas with two rows each, so the goal of half is missed by
far. In fp32 its fastest set-up has 8 processes and takes 28 GiB, against our 14.

## The automatic layout

It first chose TP 2 wherever that halved the passes' fixed cost. Timing every degree on an idle Zen 3
machine (fp32, single runs) showed TP 1 ahead each time: 2,468 against 2,216 tokens/s for M on 32
cores, and 43,141 against 41,304 for S. The [cost model](choosing-a-layout.md) was refitted, and now
picks TP 1 for both.
