# Freed buffers, and the room for a load

**Problem.** The 2B job ran in two stages on 7 real hosts of 31.1 GiB, with Muon and the delay, and saved to MinIO. `plan` said 29.1 GiB for the first stage.
Its hosts crept from 29.7 to 30.9 over a dozen steps. Both stages were about 175 MiB a rank over the estimate, in private memory.
Later the job shrank from 10 hosts to 7, and a rank was killed for memory 40 s into the load.

## The creep

When a process frees a mapped buffer of up to 32 MiB, glibc takes all later buffers up to that size from its heaps. An upload's copy of a shard has 16 MiB.
Threads have heaps of their own, and each then keeps the most that it ever held.

A Llama of 88M parameters on three hosts of one rank gives each rank about as much to own as the real job. It had the same recipe, and saved to MinIO.
Figures are MiB of a rank's private memory, over the three ranks, from one run each. The digests that we compared, of step 7, were equal.

| Allocator | Least, from about step 4 on | Most in those steps | In the last full save |
|---|---|---|---|
| glibc's defaults, 12 steps | 732 to 839, and rising on one rank | 748 to 855 | 875 to 999 |
| **maps from 4 MiB, trims from 8 MiB,** 7 steps | 527 to 570 | 577 to 602 | 760 to 800 |
| the same with one heap for all threads | 544 to 554 | 576 to 588 | 683 to 738, sampled only in part |

So a cluster's ranks now fix both thresholds, which gives back about 210 MiB a rank. One heap gained little more, and would make threads share a lock.
We chose 4 MiB because NumPy asks for huge pages from there on. No other size was tried.

That job was no slower: 109 tokens a second by step 7, against 86, on a machine with other work. A float32 job with the tree, on two hosts with a directory,
took 0.92 and 0.96 s a step before, and 1.03 and 0.96 after. Those runs can't rule out a few percent.

**What failed.** We also counted the upload's copy of each shard in `plan`. That put small jobs without a bucket 24% to 36% over their measured peaks, so we took it out.
A job with increments uses only a quarter of the counted uploads for its full saves, so its copies are covered. Any other job with a bucket takes up to 256 MiB of the headroom.

## The load

A host keeps its old state until the load ends, unless its memory is tight. Then it gives the old state back in rounds, as the new one fills.
Tight meant less free memory than twice the new state, on the guess that all else takes as much as the state. By the planner's terms, the killed host had
about 10 GiB free and 4.5 GiB of new state, so it probably just missed being tight. These were still to come:

| | GiB |
|---|--:|
| the new state | 4.5 |
| two steps' totals, the gradient, Muon's rows and matrices, and five increments: 21 bytes a value | 5.8 |
| outboxes, processes, and 36 reads with their copies | 3.3 |

Memory is now tight under three times the new state and 512 MiB a rank. Being tight needlessly costs only time. These sizes are worked out, and not measured:
the kill wasn't reproduced, and neither change has run on real hosts. `plan` still doesn't count the kept leaves of the generation before.
