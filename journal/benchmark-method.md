# Measuring against PyTorch

**Decision:** one command runs both sides in turn, as separate programs on the same cores, and reports
each rate beside the instruction peak that it measured between the runs.

## Why the peak is measured every time

The machines were virtual, and shared their hosts. On an otherwise idle 32-vCPU Zen 3 guest, the
AVX2 multiply-add peak on 16 cores read 79, 90, 93, 98 and 101 GFLOP/s a core within ten minutes, and on
32 cores 64 to 76. One PyTorch set-up gave 19,239, 24,514 and 19,925 tokens/s on S. A figure from
another hour says little, so only alternated runs are compared, and gaps under 15% between single runs
are ties.

We also assumed that two such guests would have the same processor. The first sweep of bf16 set-ups
ran into its time limit because that guest had no bf16 instructions: PyTorch ran at 1,308 tokens/s
there, 15 times slower than its own fp32. Our bf16 would have looked 20 times faster, which says
nothing. So every result names its processor, and bf16 ratios are quoted only where the instructions
exist.

The first peak loop was written with intrinsics over an array of sums, and read 25 GFLOP/s. Training
at "189% of peak" gave it away. It is now twelve chains in assembly, and read 99 on the same core.

## The peer

It is our own script, so that it can read the same config, and cover GPT-2 and the classifier. A test
checks that both sides build the same number of parameters. Alternated with an earlier, separately
written script (S, fp32, 16 Zen 3 cores, compiled DDP with tcmalloc), it gave 24,514 and 19,925
tokens/s against 22,394 and 20,644: a tie.

Single runs on Zen 3, fp32, tokens/s. Unless a row says otherwise: compiled blocks, DDP, one thread a
rank, glibc's allocator with huge pages, and MKL's vendor check bypassed.

| Set-up | S, 16 cores | S, 32 cores |
|---|--:|--:|
| as above | 19,419 | 29,328 |
| tcmalloc | 19,239 | 29,577 |
| fused Q, K, V and gate, up | 20,434 | |
| products by oneDNN | 19,941 | 30,402 |
| micro-batches of 2 | 19,554 | |
| 2 threads a rank | 19,279 | 33,091 |
| 4 threads a rank | | 33,740 |

On 32 cores, one rank a core loses 13% to fewer ranks with threads, so comparing with the set-up that
is best on 16 cores would have flattered us. M on 32 cores gave 1,891 with 8 ranks of 4 threads, in
28.6 GiB, and 1,761 with one rank of 32 threads, in 6.3 GiB. The memory ratio therefore depends far
more on which set-up is fastest than on us.

**TP with the compiler.** Compiling whole blocks under PyTorch 2.13's tensor parallelism gives the
right first loss and a wrong second one (7.9614, against 7.9683 in eager TP and in compiled FSDP2), so
its gradients are wrong. We didn't find the cause. Rather than compare with eager mode alone, the peer
compiles the norms, the attention core and the activation, which lie between the collectives. That
gives 7.9683.

## What is timed

- The rate is tokens over the sum of the timed steps, not a median step, so that checkpoints count.
- Reading a process's PSS walks its page tables. So memory is sampled during the warm-up and the last
  checkpoint, and not during the timed steps.
- The peer forks its ranks after importing PyTorch, with no launcher. That shortens its start (8 to
  10 s with a warm compiler cache) and shares its pages, both in its favour.
- Digests, checksums and saves are each about 1% of a step, far below the noise of an on-and-off
  comparison. `benchmarks.overhead` times them directly.
