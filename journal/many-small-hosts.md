# What grows on 256 small hosts

The job is `benchmarks/targets/small_hosts.toml`: 101M parameters on hosts of one core, with about 12 s of passes in a step. It needs no stages, so every rank has 255 peers.

We expected the trouble in the leader's messages and the uploads. Ninety-six hosts of a tiny model, as processes on four cores, went through a kill and a join with the reference's digests.
The leader used 6% of a core and each other agent 0.2%, at a step every 2.1 s. A rank used 81 ms a step, for 197 frames.

| What grows | On 256 hosts, **worked out** | Decision |
|---|---|---|
| frames of sums and weights | 11 buckets make about 5,000 for each rank and step, or 1.5 s of its core | fewer buckets |
| `Stepped` and `Committed`, with every host's times | 2 MB a step at the leader | left |
| `Begin`, with every peer | under 17 MB for each generation | left |
| uploads of an increment, which take no turns | 256 at once, of 0.4 MB. Sixty-four hosts can have as many open beside a full save, and 1,008 have failed. | left |

The last three will matter at about 1,000 hosts.

## Fewer buckets

Buckets of integer sums now grow until a rank sends 1,024 frames of them in a step, or a frame has 128K values. That changes nothing up to 85 hosts in a stage, and gives this job 4 buckets.

Thirty ranks on four cores, with a model that gives each owner about as many values, and the limits scaled to match. The variants took turns twice, with equal digests:

| Buckets | Frames from a rank in a step | Its CPU time, ms |
|--:|---|---|
| 12 | 812, 762 | 392, 377 |
| 4 | 312, 313 | 229, 254 |

That is 0.3 ms a frame, so we **project** 1.1 s less in each step on 256 hosts. Without the delay, the larger last bucket takes back some of that, since nothing hides it.
Reducing in two levels would cut the frames by another factor of eight, for a second hop. It wasn't built.
