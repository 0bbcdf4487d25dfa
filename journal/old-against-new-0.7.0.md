# 0.7.0 against 0.6.0 and the first complete commit

**On calm Zen 3 cores, 0.7.0 is no faster than 0.6.0, and may be a few percent slower. A job on the fleet's step is 10% slower.** Its gains are elsewhere: [through changes of hosts](real-2b-fleet.md), [on AMX](amx.md), and in [Muon and long rows](next-precision.md).

## The method

```sh
journal/experiments/old_against_new.sh int8-max late   # 0.7.0. For 0.6.0 it is `int8-full late`, and for 01483c1 `bf16`.
```

Each pair of releases took three turns on a fresh machine of 32 Zen 3 vCPUs, with the older one first. Every machine that I got and looked at was a Zen 3, so nothing here speaks for AVX-512.
"0.7.0" is b03897c8 against 0.6.0, and 4c296813 against 01483c1. [The jobs](experiments/unseen_jobs.py) were written for this, and read files of tokens that follow Zipf's law:

| Job | Model | A step |
|---|---|---|
| `tiny` | Llama, 2 layers of 96 | 12 rows of 80 |
| `packed` | Llama, 5 layers of 384 | 48 rows of 320 |
| `ragged` | GPT-2, 7 layers of 640 | 28 rows of 448, of log-normal lengths, so that over half is masked |
| `wide` | Llama, 3 layers of 1,280 | 8 rows of 4,608, which is enough for the fleet's step |

Cells have each run's committed tokens/s, from the launch of `samebits train` to its exit. Ratios are of medians. A table's first four jobs ran at once, on their own cores.
Several hosts are processes of the one machine. "Late" is `int8-full` with integer sums, Muon and the delay.

## Against 0.6.0

| Job | Hosts, of cores | 0.6.0 | 0.7.0 | Ratio | After step 2 |
|---|---|--:|--:|--:|--:|
| `tiny`, fp32 | 1 of 4 | 47,742; 67,821; 63,586 | 56,594; 46,676; 65,753 | 0.89 | 0.88 |
| `packed`, bf16 | 1 of 8 | 6,964; 8,095; 8,015 | 7,788; 7,122; 8,001 | 0.97 | 0.96 |
| `packed`, fp32, 4 rows | 1 of 1 | 860; 917; 914 | 878; 765; 902 | 0.96 | 0.96 |
| `ragged`, bf16, 2 rows | 1 of 1 | 130; 141; 140 | 136; 135; 136 | 0.97 | 0.96 |
| `packed`, fp32, a save every 5 steps | 1 of 32 | 16,543; 17,649; 16,881 | 16,855; 15,906; 17,263 | 1.00 | 1.00 |
| `ragged`, bf16 | 1 of 32 | 2,616; 2,764; 2,867 | 2,630; 2,575; 2,721 | 0.95 | 0.95 |
| `packed`, fp32 | 4 of 8 | 16,106; 15,211; 16,345 | 15,135; 15,400; 16,234 | 0.96 | 0.97 |
| `ragged`, bf16 | 4 of 8 | 2,298; 2,185; 2,320 | 2,212; 2,167; 2,163 | 0.94 | 0.94 |
| `ragged`, `int8-full` against `int8-max` | 1 of 32 | 3,315; 3,192; 3,496 | 2,981; 3,235; 3,170 | 0.96 | 0.99 |
| `packed`, late | 4 of 8 | 17,717; 17,163; 19,372 | 16,986; 16,324; 16,999 | 0.96 | 1.03 |
| `wide`, late, 4 steps | 4 of 8 | 2,837; 2,820; 3,201 | 2,178; 2,149; 2,211 | 0.77 |  |

In the first eight jobs, the two releases had the same digest at every step. The last three differ by design, as new runs have [uncapped sums](uncapped-sums.md). Each release repeated its own digests.

### Is an ordinary job slower?

Nearly all medians are lower, by up to 6%, and by more for the noisy `tiny`. The ranges overlap but for `ragged` after step 2 on one core, with 177 to 178 against 180 to 186, and on four hosts, with 2,633 to 2,784 against 2,792 to 3,092.
I suspected the product's driver, which was rewritten for AMX. So `call_times.py` ran on single cores, in five turns of three runs each:

| Best and median of 15 | 0.6.0 | 0.7.0 |
|---|--:|--:|
| `ragged` in bf16: products, ms | 1,071, 1,106 | 1,101, 1,171 |
| its step, s | 1.39, 1.42 | 1.36, 1.49 |
| `packed` in fp32: all kernels, ms | 1,112, 1,144 | 1,126, 1,162 |
| its step, s | 1.20, 1.26 | 1.23, 1.26 |

So the kernels may have lost 1 to 3% by their best runs, and 2 to 6% by their medians. The float tile's inner loop has 44 instructions in both, with no spill, and the driver is about 2% of the samples in both.

The machine drifts by more than that. So `ragged` in bf16 then ran from the command line on eight single cores **at once,** four for each release, and six times with the cores swapped.
After step 2, 0.7.0 had 0.99, 1.00, 1.00, 0.98, 0.96 and 0.99 of 0.6.0's rate. From launch to exit it had 0.99 to 1.01.
So on one core the loss is about 1.6% of a step, which a quicker exit makes up in a short run. I didn't find its cause, and changed nothing. The jobs on many cores were not paired in this way.

### A large job with integer sums is slower

A new run's first step is computed twice, and with the delay its second too, since the first try only measures the gradients. That is paid once.
But `wide` also takes the fleet's step by itself, where 0.6.0 had lockstep. These are three more turns, of eight steps, with e9448889 first:

| Seconds | 0.6.0 | 0.7.0 |
|---|--:|--:|
| to the end of step 3 | 40; 39; 35 | 64; 57; 57 |
| a step, from 4 to 8 | 9.2; 8.7; 8.7 | 10.5; 9.6; 9.3 |
| from launch to exit | 88; 84; 80 | 117; 106; 104 |

So this calm job has 90% of its old rate, as [real hosts](real-2b-fleet.md) led us to expect. `checkpoint.sums = false` keeps it in lockstep, which I didn't time.

## Against 01483c1

| Job | Hosts, of cores | 01483c1 | 0.7.0 | Ratio | After step 2 |
|---|---|--:|--:|--:|--:|
| `tiny`, fp32 | 1 of 4 | 52,429; 64,079; 53,779 | 54,120; 47,950; 59,713 | 1.01 | 1.05 |
| `packed`, bf16 | 1 of 8 | 6,618; 7,103; 7,411 | 7,599; 7,315; 7,879 | 1.07 | 1.06 |
| `packed`, fp32, 4 rows | 1 of 1 | 790; 922; 935 | 840; 861; 914 | 0.93 | 0.98 |
| `ragged`, bf16, 2 rows | 1 of 1 | 71; 84; 82 | 132; 135; 138 | 1.65 | 1.77 |
| `packed`, fp32, a save every 5 steps | 1 of 32 | 15,928; 15,786; 15,909 | 17,237; 16,901; 17,973 | 1.08 | 1.13 |
| `ragged`, bf16 | 1 of 32 | 1,417; 1,438; 1,478 | 2,708; 2,626; 2,828 | 1.88 | 2.06 |
| `packed`, fp32 | 4 of 8 | 14,935; 15,344; 15,643 | 15,849; 15,277; 16,365 | 1.03 | 1.10 |
| `ragged`, bf16 | 4 of 8 | 1,363; 1,408; 1,432 | 2,268; 2,218; 2,298 | 1.61 | 1.82 |
| `ragged`, bf16 against `int8-max` | 1 of 32 | 1,459; 1,462; 1,449 | 3,284; 3,340; 3,399 | 2.29 | 2.72 |
| `packed`, bf16 against `int8-max` | 1 of 32 | 15,992; 15,970; 16,094 | 25,144; 24,560; 25,323 | 1.57 | 1.73 |

01483c1 is older than the frozen arithmetic, and has other bits. 0.7.0 had the digests of the first table, on another machine.
On full rows in floats, 0.7.0 gains little, and nothing on one core. It also takes about 0.4 s longer to its first step. The large gains are from skipping masked tokens, and from int8.

## Other checks

- Saving 1 GiB ran at 31 to 47% of the disk's rate, where the manual had 87%. That is a faster disk, and no loss: in turn, 0.6.0 wrote 1,331, 1,276 and 1,274 MB/s, and 0.7.0 wrote 1,378, 1,366 and 1,411.
- In `benchmarks.recovery`, one of three silent ranks took 75 s, and the others about 16. The benchmark waits for all four hosts, and a host that keeps hanging is left out for a minute. That fits, but the run's log was not kept. I cut the benchmark off before its last part, which compares digests.
- `benchmarks.kernels` didn't end in 400 s on Zen 3. It compares each result with another instruction set's, which there is probably the slow portable one.
