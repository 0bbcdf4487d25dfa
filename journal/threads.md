# Threads in a rank

**Decision:** a thread takes the same part of every job, and the parts' sizes follow the threads'
recent speeds. One rank a core is still faster on every model that we timed, so it stays the default.

The parts' weights have since given way to [work stealing](work-stealing.md).

## The problem

The target has up to four cores a rank, and threads had never been timed. On 16 Zen 4 cores, a step of
S took 205 ms as 16 ranks, 301 as 8 ranks of 2 threads, 351 as 4 of 4, and 542 as one rank.

Timing each kernel showed that the products were not the worst. With two threads, AdamW took five
times the processor time that it took with one, and so did the norm's backward pass. Their operands had
just been written by another core, and on this machine that is slow to fetch.

## What was tried

Probes on that shared machine, in bf16. Where a row has two figures from "one run", the variants
alternated step by step, since two runs differ by more than most of these effects.

| Change | Result | Kept |
|---|---|---|
| A fixed part for each thread, in place of the next unclaimed one, and spinning for 0.4 ms | One pass of S with 4 threads: 388 to 332 ms of processor time, where one thread took 197 and 184 | yes |
| Parts sized by the speed of the last few products | One run of a two-layer M, mean step: 412 to 367 ms as 4 x 4, and 372 to 329 as 1 x 16 | yes |
| The same, with [turns](taking-turns.md) every 20 ms | 409 to 415 ms. A move voids what was learned | turns of 200 ms |
| The update's kernel on one thread | M: 222 to 145 ms as 4 x 4, and 964 to 630 as 1 x 16 | yes |
| Python threads that each update and hash whole stretches | One run of M: 145 to 199 ms as 4 x 4, and 630 to 1,317 as 1 x 16 | no |
| Preferring to split a product's rows | One run each: S 2% faster, M 3% slower | no |
| Pinning each thread to one core | One run: 375 to 393 ms | no |
| More parts than threads | Not built. Each further part packs one operand again, which we put at 6% for M's sizes | no |

We expected the Python threads to win, since AdamW and BLAKE3 both release the interpreter's lock. But
they release it every 12 to 16 microseconds, and handing it over costs more than that.
`experiments/threaded_update.py` shows it alone: 129 ms with one thread, 115 with two and 166 with four.

## The gain

The commits before and after, alternately, in fp32 on 16 cores of an idle Zen 3 machine. Milliseconds a
step, median and range of three runs. M is cut to 3 layers, a vocabulary of 8,192 and 16 sequences.

| Model | Ranks x threads | Before | After |
|---|---|--:|--:|
| S | 16 x 1 | 511 (446-559) | 477 (452-540) |
| S | 8 x 2 | 734 (637-758) | 627 (588-634) |
| S | 4 x 4 | 769 (733-865) | 634 (593-712) |
| M | 16 x 1 | 1,281 (1,072-1,433) | 1,348 (1,182-1,352) |
| M | 4 x 4 | 2,100 (1,956-2,251) | 1,884 (1,750-2,069) |
| M | 1 x 16 | 2,545 (2,443-2,566) | 1,966 (1,829-2,091) |

## What is left

The update and digest run on one thread. For a four-layer 1B model on one machine they take 4% of a
step as 16 x 1, 9% as 4 x 4 and 27% as 1 x 16. Sharing them needs BLAKE3 inside the C module. At the
target a rank owns 2M parameters, which project to 8 ms of a 12 s step, so we left it.
