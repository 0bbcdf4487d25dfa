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
