# The 9B job with rows of 8,192 tokens

## The questions

This is the harder target's job, and it has never run.

1. Does it fit hosts of 32 GiB, as `plan` says, and what share does it keep with a million tokens a step? The goal is 60%.
2. Does a step have equal bits when it is computed calmly, and from the store through a loss and a join?
3. Does `int8-full` train on real hosts?

Fewer hosts can't answer them. On 16, eight stages don't fit. On 32, with half the rows, each host's state takes the memory of the rows in flight, and `plan` says that a step takes 1.9 times as long as on 64.

## The run

The first machines that we were lent were Zen 3, without AVX-512, and we gave them back. The second were Zen 5: 64 hosts of 8 vCPUs, and MinIO on 16 machines of 2 vCPUs.
The code was 847f5730. The job was `benchmarks/nine_billion.toml` in `int8-full`, with 128 rows of 8,192 tokens, `layout.stages = 8` and `cluster.watchdog = 1800`.

Alone, the hosts took 101 to 168 s a row, and 121 s in the median. That is extended from one pass of each of three short models (`solo --seconds 1`). One host was timed twice, at 122 and 133 s, so the share is uncertain by a few points.

| | Seconds | Digest |
|---|--:|---|
| step 1, which fills the pipeline | 702 | `dc8a6116fde989b0` |
| its full save of 137 GiB, beside step 2 | 250 | |
| step 2 | 394 | `a629ea47031ec512` |

| Stage | Slots | Recomputed | Passes | Idle | GiB |
|--:|--:|--:|--:|--:|--:|
| 0 | 9 | 100% | 73% | 21% | 28.3 |
| 1 | 9 | 70% | 71% | 23% | 26.9 |
| 2 | 8 | 70% | 78% | 15% | 27.1 |
| 3 | 7 | 45% | 67% | 27% | 27.3 |
| 4 | 5 | 45% | 73% | 20% | 28.2 |
| 5 | 4 | 45% | 83% | 11% | 27.6 |
| 6 | 2 | 0% | 78% | 15% | 27.6 |
| 7 | 1 | 0% | 77% | 17% | 27.2 |

1. It fits, and step 2 had a share of 61%. That is one step, so it doesn't show that a long run stays above 60%. `plan` had said 393 s. But a host sent 9 to 11 GB in that step, where `plan` says 5.9.
2. **Not answered.** The cluster stood idle for seven minutes after step 2, because nobody was there to start the redo. What was left of the budget was needed for [the hour's run](an-hour-on-real-hosts.md). The redo should have been in the hosts' own script.
3. `int8-full` ran. Two steps say nothing about how it learns.

Step 1 was reported as stalled after 453 s, a quarter of the watchdog's time, although it was only long.
