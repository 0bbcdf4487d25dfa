# Counting all of a host's memory

**Problem.** On [64 real hosts](the-2b-model-on-real-hosts.md), `plan` said 13.0 GiB, a host reached 15.2, and a rank was killed. On 16 hosts, a loss
changed the layout to one of 29 GiB where `plan` had said 25.

[one_host.py](experiments/one_host.py) builds one real host of the 1,024-rank layout, whose ranks imitate the other hosts. It has no sockets and no
agent. The job is the 2B model in int8 with bfloat16 gradients and one row a host. Figures are peak PSS, with a manifest decoded and a save running, one run each.

## What was missing

| | MiB a host | Now |
|---|--:|---|
| Each rank kept the decoded manifest | 640 | dropped after the load, which leaves about 40 |
| Weights that waited to be decoded | about 350 here; up to a second copy, 3,855, on a fast link with few cores | a rank stops reading at 2 MiB |
| Ranks' tables, programs, scratch space and copied pages | about 850, where 264 were counted | counted by blocks, nodes and threads |
| Sockets, page tables and the agent | page tables are 16; the others weren't measured here | counted: 128 KiB a connection is a guess |
| Spare memory that moving layers may take | 1,180 on those hosts | `plan` shows it as a second figure |
| A slow save's copies, bounded only by what was free at that moment | up to 360 | in that figure, and bounded by the layout |

Weights were decoded in a fixed order, so one late owner made all later messages wait. The allocator then kept those pages.
They are now decoded as they come, and the mesh's thread decodes them itself once the other is behind.

The first guess was the partition's 130,000 blocks. They are only 43 MiB, once in the fork server, so they stay Python objects.

| MiB | Measured | `plan` |
|---|--:|--:|
| 64 x 16 before, worst drift | 14,554 | 13,245 |
| without the manifest and the waiting weights | 13,559 | |
| with [no holes between activations](activation-memory.md#holes), worst drift | 13,084 | 13,467 |
| the same, hosts in step | 11,535 | 13,467 |
| 16 x 8, worst drift | 14,216 | 14,445 |

The first two rows are from an earlier form of the script. The worst drift has half of the hosts a whole pass late, which costs 1.5 GiB. With float32
gradients it would cost twice that, and `plan` says 15.4 GiB. The constants were fitted to these runs and to
[those on one host](waves.md#against-pytorch), and raised until none was under. None of this has run on real hosts yet.

## The choice after a loss

At batch 48 on 15 hosts, TP 4 was 1% faster than TP 8 by the rough model, and took 29.2 GiB for 25.1. It fitted in 31 GiB and not in 29.5, so `plan` and the run
differed by their idea of the free memory. Between hosts no speed was ever traded for memory, because a smaller pass hides less of the link. That reason doesn't
apply to the TP degree. So each degree now keeps its fastest pass, and the degrees compete as on one host: 1% of the speed for 10% of the memory.

## Full-sized stages of a 9B model

[stage_memory.py](experiments/stage_memory.py) runs one real-sized stage at TP 8 on a real agent, beside tiny neighbours, with full saves, increments, spot checks and held-out passes.
A rank is killed, and later the largest host is replaced. Figures are GiB, from one run each, sampled twice a second. They count private pages, page tables and all shared memory, and no sockets.

| The stage | Rows | Peak | `plan` then |
|---|--:|--:|--:|
| two layers, Muon with the delay; ended after the kill | 2,048 | **21.1** | 20.2, before the first two fixes below |
| the head of 4,096 by 128,256, with the delay | 2,048 | 25.7 | 26.4 |
| the embedding of that size | 8,192 | 24.7, and 24.3 in a later run | 25.5 |
| one layer on two hosts, recomputing | 8,192 | **11.8** | 11.7 |
| a head of 2,048 by 248,320, AdamW | 8,192 | **over 28.6,** where we ended it | 23.0 |
| a head of 1,024 by 248,320, with all fixes | 8,192 | 13.7 | 14.1 |
| two layers on two hosts, AdamW, once survivors kept their weights and leaves | 2,048 | 10.7 | 11.0 |

| What was missing | Size on a host | Now |
|---|---|---|
| coded sums that wait to be saved | 1.5 bytes a parameter in step 2, and 0.9 in step 3 | 3 bytes are counted |
| spot checks' copies | about 55 MiB a rank | counted |
| every rank that went forward made all of the model's blocks | 1 GiB for 9B, and 3 for 35B | blocks are made on demand |
| **a held-out pass held all its logits,** outside the arena | 7.6 GiB for that head | it takes them in chunks, as training does |
| the allocator probably kept increments that were read ahead | up to 0.9 GiB | they have pages of their own |

Making blocks on demand also cut a fork server's set-up on 256 hosts from 1.6 s to 0.4 s for 9B, and from 8.5 s to 1.5 s for 35B.

The embedding's estimate has 2 GiB of scratch that is never touched, so the rest of it is about 0.8 GiB too low. We left that slack. A head of 4,096 by 248,320 needs more than one machine's 30 GiB, and wasn't run.
The batches had one to four leaves, so few activations waited for a slot.

## Stages that recompute, and the delay's outboxes

[stage_passes.py](experiments/stage_passes.py) runs the passes of one stage of the layout for 64 hosts, with its real slots and recomputation, at TP 8. It has no optimizer and one copy of the weights,
so `plan`'s figure here is for those parts alone. That figure includes frames that wait for a slot, which this run doesn't have: up to 0.6 GiB at 2,048 tokens, and 2.4 at 8,192. GiB, one run each:

| Model | Tokens | First stage: peak, `plan` | A middle one | The last |
|---|--:|---|---|---|
| `nine_billion.toml` | 2,048 | 16.5, 17.6 | 18.6, 20.1 | 10.3, 10.9 |
| the same | 8,192 | 16.5, 18.6 | 19.5, 22.1 | 18.2, 19.1 |
| `targets/qwen3.5-9b.toml` | 8,192 | 17.1, 18.2 | | |

A whole host with two layers at 8,192 tokens, recomputing at 0.625 with AdamW, peaked at 13.4 GiB through a save and a killed rank, where `plan` said 14.0. We ended that run before its replaced host had finished a step.

So the passes are counted well. **The coded sums were not.** With the delay they lie in outboxes, whose pages stay. We counted 0.7 bytes for each value that leaves the host, but an outbox has the host's own values too,
and the first steps' finer quanta make them larger. A small Llama's blocks took 1.62, 1.68, 1.06 and 0.92 bytes in steps 1 to 4, with 24 leaves a host. That is 1.1 GiB too much in a 9B stage.
It would explain why the 2B job on 16 real hosts stayed at 29 GiB in its first generation, where the count was 27.

Counting 1.75 bytes gave 29.0 for that job, which would have made it recompute on 15 hosts for the sake of two steps. So an outbox now has room for one byte a value, and that is counted.
What doesn't fit leaves as copies, of which only 32 MiB a rank may wait. The price is that a fault during a run's first two or three updates may redo that step's leaves.
