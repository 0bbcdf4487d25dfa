# A fleet of 256 hosts

Figures are measured (M), simulated (S) or worked out (W). Each measured one is from a single run on four shared vCPUs. No run had a real network, a bucket, or 9B's bytes.

## The problem

The harder target has up to 256 hosts, and the fleet's step had run on 15. Every host talks to every other and to the leader, and the 9B model has 577 shards.

## How it was measured

`python -m benchmarks.many_hosts` starts real agents and host processes all at once, with a tiny model of 579 shards. After some steps, the leader and half of the hosts go silent.

- A host takes 130 MiB with its rank, and 70 without. So the 256 hosts had no ranks, and their leaves were zeros that took two seconds. They took 18.8 GiB.
- Their timers alone would fill four cores, so their clocks ran 16 times slower. Seconds here are by those clocks. CPU time is real, and is inflated by cold caches.
- A step had 16 rows, since each row costs 579 requests. Weights' requests, which grow with the hosts, are all there.

**Nothing broke.** All 256 started in one generation. After the loss, a new leader went on with the 128 running hosts, and committed the next step 28 s later, about half of which was the wait for the silent leader.
With real passes and spot checks, 64 hosts that lost half had the same three digests as 16.

| As the code stood, but for the 64 hosts (M) | 16 hosts | 64 | 256 |
|---|--:|--:|--:|
| the leader's agent from the start to step 1, % of a core | 23 | 20 | 78 |
| its memory, MiB | 34 | 45 | 150 |
| tables in that time, MB | 13 | 44 | 157 |
| a host process's threads | 25 | 26 | 22 |
| its sockets to other hosts (W) | 30 | 126 | 510 |
| its memory, MiB | 31 | 31 | 33 |
| files written in that time, with the first full save | 1,217 | 1,316 | 1,692 |
| lists in that time | 112 | 979 | 2,591 |
| files written for a later step | 586 | | 579, on 128 |

| One round, by `benchmarks.table`, three runs at once (M) | 16 hosts | 64 | 256 |
|---|--:|--:|--:|
| a report from every host, ms | 1.8 | 3.3 | 5.0 |
| one look over the table, ms | 13 | 24 | 28 |
| a table for every host, with a new roster and commit, MB | 1.1 | 4.5 | 21 |
| the same, encoded, ms | 2 | 13 | 58 |

## What grew badly

**An idle link kept its last payload.** The reader's loop still named it while it waited for the next header. After 127 senders had each sent 4 MiB, their owner still held 191 MiB. It now holds 10 after 255 (M).
The 9B model's frames have up to 38 MB, and its whole shards 117.

**Hosts polled an heir.** Each asked for each missing shard's weights 20 times a second, and offered its frames 10 times. The heir held each request for weights, and tried every one again after 10 ms.
With 255 askers and three shards, that is up to 76,000 tries a second (W), on the interpreter that is rebuilding those shards for a minute. The tiny model's rebuilds are too quick to show it.
A host now waits ever longer, up to 8 ms for each member, and an owner tries only the oldest of equal requests.

**The leader looked over its table 20 times a second,** and each look could send 256 rosters. It now rests 1 ms for each host, and reports have the same gap.
From the start to step 1, its agent went from 78% of a core to 51%, its tables from 157 MB to 119, and reports from 10,705 to 7,325 (M). A last run, with owners that send differences early too, had 48%, 108 MB and 7,385.
But both later runs took 23 s to step 1 in place of 16, so the leader's CPU seconds fell only from 12.3 to 12.0 and 11.2. Tests crowded both, and longer waits between retries may be the cause too. I didn't tell those apart, nor time a calm step again.

**A repeat,** with spot checks off as before and with [one limit on all hosts' reads](fleet-store.md#a-rebuilds-reads), took 20.5 s to step 1. The leader and 127 more hosts then went silent, and the next step was committed 16.6 s later, in the second generation (M).
Its three digests were those of four hosts, though leaves of zeros test little. The machine's load was 190 to 420.

## What was left as it is

- **The store.** An increment has a file for each shard, however many hosts there are. That is two writes a second for 9B, or about $12 in two weeks at S3's price (W). Fewer files would need an heir to read ranges of a lost host's.
- **The connections.** A link costs no thread and, when idle, no buffer. An owner that serves a difference to 255 hosts at once can have up to 1 MiB for each in the kernel (W).
- **The largest shard.** On 256 hosts it has 1.7 times a host's mean load, so its owner takes in 17 GB a step of 512 rows, which is a fifth of its link (W).

## How many rows

`experiments/spool_policies.py` plays 256 hosts through four hours of changes, with two seeds and a fast disk. It leaves out coding, Muon and the store, so 85% is its ceiling.

| Rows of 8,192 tokens | 128 | 192 | 256 | 384 | 512 |
|---|--:|--:|--:|--:|--:|
| delivered share, % (S) | 54 | 73 | 79 | 85 | 86 |

So 256 hosts need 384 rows, or 3.1M tokens a step. Two steps are open, which is why fewer rows than hosts do as well as they do. Whether the model learns as well from such a batch is untested.

## Wrong guesses

- I expected the start to break first, with 65,000 key exchanges and 256 keys in the store. A host's whole start and first step took about three core-seconds.
- I expected the leader's reports to be its load. Two thirds of its time went to looks over the table, which cost nearly the same for 16 hosts.
