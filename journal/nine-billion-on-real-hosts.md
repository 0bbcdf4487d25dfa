# The 9B model on real hosts

## The questions

Its state takes 99 GiB and its hosts about 400 in all, so one machine has only run single stages of it. These need more machines:

1. Does the whole model step on hosts of 8 vCPUs and 32 GiB, with the memory and the step time that `plan` says?
2. Do a full save, a silent loss and a join work at that size, and what does each cost?

By `plan`, 11 hosts are the fewest with AdamW. Sixteen are the fewest that give each of eight stages a second host, so that a loss leaves the cuts alone.

## The set-up

Sixteen Zen 5 virtual machines of 8 vCPUs and 31.1 GiB, whose links are tunnels on those vCPUs. The store was MinIO on twelve machines of 2 vCPUs, with no parity.
The job was `benchmarks/nine_billion.toml` with AdamW, no delay, 48 rows and `schedule.warmup=10`, through `benchmarks.network.target`. It chose eight stages of two hosts, at TP 8.
Everything is one run. Steps 1 to 4 ran at 0623a2e5, and the rest at 4be3f649, in which survivors keep their weights. Both noticed silence after 15 s.

| Step | Hosts | Seconds | `plan` | Busiest host's passes | Digest |
|--:|--:|--:|--:|--:|---|
| 1, with the first quanta | 16 | 291 | | 135 | 984c8be9 |
| 2, beside a full save | 16 | 198 | 180 | 138 | cc31c641 |
| 3 | 16 | 183 | 180 | 135 | 0ba490de |
| 4, after a loss | 15 | 200 | 212 | 145 | a1baa44f |
| 5, after another | 15 | **303** | | 271 | a5ad4560 |
| 6 | 15 | 230 | | 166 | cec7194d |

No step was computed twice or by one process, so these digests are compared with nothing. Each load that ended did give the logged digest, in another layout.
No host was timed alone, so there is no share. The highest peak of memory was 29.8 GiB.

| Event | Seconds |
|---|---|
| a full save of 99 GiB | 212 |
| an increment | 4 to 14 |
| a silent loss, twice | 15 to notice, and 55 or 57 to load |
| a join, at first | **not loaded after 180; we ended the job** |
| a join, after the fix below | 25 to load. The joiner had waited three minutes for the step's end. |
| all hosts lost | 18 to gather, and 187 to load a base and three increments |

## The load that drowned its store

Each rank read four increments ahead, with eight threads for each, so 128 ranks could have 4,096 reads open. Every MinIO server had about 2,700 connections, they lost touch with each other, and hosts got a few MB/s.
The leader couldn't write its lease, and stepped down. The next generation did the same again. The first loss had already printed a false "No host can use the store", which I put down to the leader's own link. That was wrong.

[Uploads had met this wall](the-2b-model-on-real-hosts.md), and got a limit for the whole job. Reads now have one too, in `Store.read_into`, so it covers every reader of a rank.
With it, all 128 ranks loaded a whole chain at 0.6 GiB/s of its base, with no false notice. Other changes landed between the two runs, but they do nothing for hosts that have kept nothing. Only 256 was tried.

## What it showed

- **Hosts compute for half of a step.** The mean host had 0.7 of the busiest one's work, since memory set the cuts. Without the delay, the pipeline also fills and drains in each step.
- **A loss moved the cuts both times,** since one host can't hold a stage of two. About 30 GiB crossed the links, only 29% of the weights were kept, and so no finished leaf was.
- **The join's 25 s were mostly local:** 96 GiB came from hosts' own memory, and 3.4 from others. No pass ran meanwhile, as one stage had a single survivor.
- Step 5's lone host took 271 s for what it did in 166 in step 6. I didn't find why.
