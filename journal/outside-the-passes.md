# What a host loses outside the passes

One rank alone ran S at about 77% of the peak, and 16 ranks at 65%. We expected to find the difference in
waits and in Python. Less than half of it is there.

## A step by the clock

Milliseconds, for S at TP 1 with the agent, turns and checkpoints on, as `experiments/step_timeline.py`
divides them. The Zen 4 column is a probe on a shared machine; the others are medians of three runs
on an idle one.

| | Zen 4, bf16, 16 ranks | Zen 3, fp32, 16 ranks | Zen 3, fp32, 32 ranks |
|---|--:|--:|--:|
| The step | 182 | 503 | 351 |
| The mean rank's passes | 174 | 479 | 312 |
| Of those, merging gradients, at most | 3.4 | 6.5 | 6.3 |
| Waiting for the slowest rank | 4.8 | 20 | 30 |
| The last bucket, the vote, the update and the digest | 3.6 | 6.3 | 8.9 |
| Reporting, until the next pass begins | 1.3 | 2.1 | 1.3 |

On 16 ranks the passes are 95% of a step. On 32 they are 89%, and a sequence takes 156 ms in place of
120. So most of the loss is in the cores themselves, which are slower when their neighbours are busy.

## Huge pages

Linux gives shared memory no huge pages by default. `MADV_COLLAPSE` does, and our first try failed for
two reasons: the mapping must begin on a 2 MiB boundary, and each range must already hold a small page.
Ranks now ask for the weights and for the stack levels that their passes write, and never for a page
that is partly unused. So memory is unchanged, and a small model asks for nothing.

Taking 512 MiB this way took 35 ms, against 344 to 407 ms in small faults. Merging for S on 32 ranks fell from
8.7 ms (8.4-8.8) to 6.3 (6.1-6.6). A probe on one core had promised 5 to 8% on M, but whole steps didn't
show it: S gained 1 to 2%, and M lost 1%, both within the noise. With 1,024 ranks on 16 cores, shared
memory was 6.3 GiB either way, and the first step came after 8.3 s against 7.1 without, in single runs.

## One replica

With one rank, or TP across all of them, there is nothing to merge. Gradients still went through the ring,
its thread and a copy. Now owners read them where backward wrote them. That also saves a whole gradient
when a step has several passes.

## What didn't help

Probes on the Zen 4 machine. Variants on one row alternated inside one run of S, with 30 to 75 steps each.

| Idea | Mean step, ms |
|---|---|
| vCPUs may be slow only after they halt, so keep them busy in place of taking turns | turns 216, pinned 280, pinned and never idle 270 |
| The same, beside turns | turns 255, never idle 253, spinning at every wait 254 |
| Turns of 12 ms in place of 20 | 255 to 242 on a busy machine, but 199 to 204 on a calm one |
| Turns of 4 ms | 216 to 221 |
| Moving seven cores on, to sample the ring evenly | 199 to 209 |

- 64 turns a step in place of 24 didn't shorten the wait for the slowest rank of a four-layer M: 23 ms
  against 12 and 19. On 32 ranks, turns of 10 ms left it at 27 ms against 30.
- Sixteen stacks that all begin on huge pages might have collided in the cache. Staggering them changed a
  merge from 15 to 17 GB/s to 17 to 19, which is under 0.3 ms of a step.
- Turns that follow each rank's progress were not built. They could gain at most the wait above, 3 to 9%,
  and would react about as late as a blind turn does.
