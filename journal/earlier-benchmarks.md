# Figures that left the page of benchmarks

The manual had gathered figures of five releases, and a reader couldn't tell which still held. For 0.5.0, those that were cheap were measured again: generation, small jobs' recovery, kernels, storage,
spot checks, a long log, drift and the gradients' error. The last two came out the same to the digit. The rest need many hosts or an idle machine, so they are here, in the words that they had.
[Today's page](../docs/benchmarks.md) has the jobs and the methods, and [0.2.0's](benchmarks-of-0.2.0.md) has that release's generation and more.

## One host against PyTorch, in 0.3.0

On 16 cores of an otherwise idle Zen 5 machine, three runs each. Rates are tokens/s, as the median and range. PyTorch runs in bf16.

| Job | PyTorch | Ours, bf16 | Ours, int8 | Times PyTorch: bf16, int8 | GiB: PyTorch, bf16, int8 |
|---|--:|--:|--:|--:|--:|
| S | 48,096 (42,802-49,756) | 80,087 (79,794-82,924) | 109,731 (101,240-115,968) | 1.67, 2.28 | 5.4, 1.3, 1.7 |
| M | 2,647 (2,591-2,720) | 5,395 (5,243-5,604) | 6,572 (5,073-7,166) | 2.04, 2.48 | 4.7, 10.7, 10.7 |
| gpt2 | 3,246 (3,245-3,478) | 5,818 (5,620-6,011) | 6,900 (6,709-7,322) | 1.79, 2.13 | 3.7, 5.8, 5.7 |
| layers | 613 (592-616) | 929 (900-969) | 1,229 (1,199-1,235) | 1.52, 2.00 | 10.6, 12.5, 12.5 |
| billion | 348 (341-365) | 527 (525-543) | 747 (731-755) | 1.51, 2.14 | 21.8, 23.2, 23.3 |

## 0.5.0 against 0.4.0

```sh
PYTHONPATH=. python journal/experiments/six_shapes.py 16 int8,int8-full
```

These are tokens/s of code just before 0.5.0, on 16 cores of an idle Zen 3 machine, as the median and range of three runs in turn. In int8, both releases gave the same digests.
That processor has no instructions for bf16 or int8 dot products, so PyTorch was left out. The job `billion` wasn't run.

| Job | 0.4.0, int8 | int8 | `int8-full` | Times 0.4.0: int8, `int8-full` |
|---|--:|--:|--:|--:|
| S | 47,387 (41,006-48,589) | 48,214 (48,141-48,551) | 50,419 (50,260-50,867) | 1.02, 1.06 |
| M | 2,651 (2,406-2,663) | 2,633 (2,624-2,662) | 2,876 (2,781-2,888) | 0.99, 1.08 |
| gpt2 | 3,002 (2,835-3,042) | 3,041 (2,996-3,067) | 3,572 (3,552-3,617) | 1.01, 1.19 |
| layers | 423 (417-470) | 488 (446-492) | 519 (453-547) | 1.15, 1.23, but the ranges overlap |
| vocabulary | 482 (474-492) | 476 (457-497) | 698 (589-744) | 0.99, 1.45 |

`int8-full` has been timed against PyTorch only in [single runs on a busy machine](three-times-pytorch.md#the-table-against-pytorch-is-still-owed), which give no reliable ratio.
Those runs, on 16 Zen 4 cores, took this many GiB:

| | M | gpt2 | layers | billion | vocabulary |
|---|--:|--:|--:|--:|--:|
| PyTorch, bf16 | 4.7 | 3.8 | 10.6 | 21.9 | 9.2 |
| int8 | 10.8 | 5.9 | 12.5 | 23.2 | 11.2 |
| `int8-full` | 8.5 | 5.3 | 12.1 | 21.9 | 10.4, on Zen 3 |

With `layout.tp = 4` and `layout.micro_batch = 2`, M took 5.7 GiB in `int8-full` on Zen 3, and was 5% slower.

## Many hosts, in 0.3.0

The hosts had 8 Zen 5 vCPUs each.

**The other kinds of sums** were last timed with release 0.3.0, on the 2B job and 64 such Zen 5 hosts, without saves. Alone, the median host took 8.9 s a row. The bytes are what a host sends in a step.

| `train.gradients`, optimizer | Rows | Step, s | Steps timed | Share | Bytes a parameter | GiB, largest host |
|---|--:|--:|--:|--:|--:|--:|
| `integer` with `train.delay = 1`, Muon | 180 | 28.4 (25.9-32.6) | 5 | 85% | 0.7 | 22.8 |
| the same | 63 | 14.4 (7.8-19.1) | 8 | 59% | 0.7 | 23.2 |
| `integer`, AdamW | 63 | 17.1 (16.1-18.8) | 4 | 47% | 0.7 | 18.5 |
| `bf16`, AdamW | 63 | 20.7 (19.2-23.6) | 3 | 39% | 1.6 | 14.8 |
| `bf16`, AdamW, on 62 hosts | 180 | 41.2 | 1 | 58% | 1.6 | 25.1 |

With that release, the job with 63 rows and the delay also ran for 22 steps on 1,024 ranks, through a destroyed host and a paused one. Its digests were those of 512 ranks.

**On 16 such hosts,** with release 0.3.0 and one run each:

| Rows | Job | Mean step, s |
|--:|---|--:|
| 45 | integer sums | 34.8 |
| 45 | and the delay, with Muon, whose update uses up the gain on so few hosts | 34.4 |
| 32 | the same | 25.9 |
| 32 | PyTorch's FSDP2 in bf16 with AdamW, [tuned](the-2b-model-on-real-hosts.md#the-peer) | 79.0 |

**Uneven hosts.** `python -m benchmarks.uneven` runs 12 hosts of one core on one machine, three of them at half speed, with 31 rows. The share was 56% with `bf16` gradients, 70% with integer sums, and 77% with the delay too.

## Recovery and soaks

`python -m benchmarks.recovery --repeats 3 --minutes 1` trains `examples/tiny.toml` on 8 hosts of 2 ranks over loopback, with the default time-out
of 15 s. These are of release 0.2.0, on 8 Zen 5 vCPUs: seconds from the fault until the run is past where it had been, as the median and range of three.

| The fault hits | Killed | Silent |
|---|--:|--:|
| a rank | 1.3 (1.1 to 1.5) | 16.1 (15.9 to 16.3) |
| a host | 1.5 (0.6 to 1.5) | 16.8 (16.5 to 18.0) |
| the leader | 0.9 (0.3 to 1.3) | 16.7 (16.3 to 17.1) |

| Test | Release | Result |
|---|---|---|
| 30 minutes of random kills, pauses, signals and joins (`benchmarks.soak --seed 7`) | 0.2.0 | 376 generations. All 48,959 steps, and 4,405 redone ones, equalled the reference |
| 16 small hosts through 140 preemptions and ten amendments, with integer sums and a delay (`benchmarks.long_soak`) | 0.3.0, before its last fixes | All 100,000 steps, and 3,382 redone ones, equalled the reference, and all replayed. 93% of the time was kept |

## A spot fleet, in 0.4.0

With `--batch 176` on a less loaded machine, a calm step took 17 s, and three runs kept 73, 64 and 71% of the time, or 69% together.

## Padding, in 0.5.0 against 0.4.0

The two releases ran in turn, and gave the same digests.

| Rows | bf16, 0.4.0 | bf16, 0.5.0 | int8, 0.4.0 | int8, 0.5.0 |
|---|--:|--:|--:|--:|
| packed | 5,682 and 4,303 | 5,723 and 4,755 | 2,677 | 2,529 |
| 90% padding | 576 and 474 | 4,021 and 4,128 | 231 | 1,728 |
| full, and 80% prompt | 5,936 | 6,825 | 2,152 | 3,285 |
| log-normal lengths, counted by their mean | 1,295 | 4,556 | 449 | 1,687 |

## Spot checks

With release 0.2.0 and the default budget of 1%, [spot checks](../docs/guides/silent-faults.md) made steps of S 0.5 to 1.2% slower, ± 0.6 (`python -m benchmarks.spot_checks`).
Over that and two larger models, hosts sent 2 to 40% more bytes, and a sweep took 6 to 38 steps. A rank that flipped a bit in every call of one phase was caught in 17 to 51 steps.

## Other commands

With release 0.1.0 and a checkpoint of 1.5 GB in the page cache, `verify` took 1 s, `fork` 1.7 s and `diff` 2.6 s.

In 0.3.0, `python -m benchmarks.long_log FOLDER` serves a log of 100,000 steps from a stand-in for S3 that takes 20 ms a request. On a busy machine, `status`, `rows` and
`log --last 20` took 0.9 to 1.6 s, all of `log` 6 to 8 s, and `report` 40 s.

## Other costs

The commands are modules of `benchmarks`, as in `python -m benchmarks.kernels`.

| What | Figure | Command | Release |
|---|---|---|---|
| Matrix products on one Zen 4 core, packing included | 82 to 94% of its peak, in fp32 and bf16 | `kernels` | 0.1.0 |
| Digests, checksums and checkpoints | 0.9 to 1.4% of a step of S. Checking master weights and moments adds [about 15%](state-at-rest.md) to the update | `overhead` | 0.1.0; 0.2.0 |
| Saving and loading 2 GiB on a virtual disk | 2.2 and 4.8 GB/s, no slower than plain direct I/O | `storage` | 0.1.0 |
| Drift, if replicas' gradients are added in rank order | after 300 steps, 95.7% of the weights differ from one process's | `drift` | 0.2.0 |

## The accuracy of `plan`, in 0.3.0

`plan` was fitted to the 2B model on 16 hosts, and then checked on 64 with no constant changed. It was given the hosts' solo rate and link: `--core-gflops 379 --link-gbit 2.4 --memory 30`.
Over the six runs of this release there, its step was from 14% too short to 3% too long, and its memory 0.3 to 1.3 GiB over the median host's. It overstates the traffic of integer sums, at 1.1 bytes a parameter.

**A projection for 256 such hosts.** Nothing has run on more than 64. These are `plan`'s seconds a step, and its share of the solo rates.
It leaves out latency and the cost of each frame, and a rank has four times as many peers there, so real steps may be longer.

| Rows | `bf16` gradients | Integer sums | With Muon and the delay |
|--:|--:|--:|--:|
| 252 | 18.8 (44%) | 16.8 (49%) | 12.5 (66%) |
| 720 | 41.5 (57%) | 39.3 (60%) | 28.5 (83%) |

In release 0.1.0, a preemption of a small job cost 17.1 s where `plan` said 19.7 (`python -m benchmarks.network.preemptions`). That formula has not been checked on a large job.

## Projected: a 2B model on 64 or 256 hosts

These are projections: `plan` on `benchmarks/target.toml` in int8 with Muon, with one rank a core and 30 GiB a host. A core is taken to
sustain 360 GFLOP/s, as the Zen 5 vCPUs below did. A row is 25.5 TFLOP. Each figure is a step's seconds, and in brackets the GiB that a host needs.

| Hosts | Cores a host | Link, Gbit/s | Batch | `gradients = "bf16"` | Integer sums | With a delay too |
|--:|--:|--:|--:|--:|--:|--:|
| 64 | 8 | 2.4 | 63 | 20.1 (13) | 18.2 (20) | 13.6 (24) |
| 64 | 8 | 2.4 | 180 | 43.1 (23) | 41.0 (20) | 30.6 (24) |
| 64 | 16 | 25 | 63 | 9.7 (14) | 8.6 (20) | 6.8 (24) |
| 64 | 16 | 25 | 180 | 21.2 (25) | 20.0 (20) | 15.3 (24) |
| 256 | 8 | 2.4 | 252 | 20.2 (13) | 18.2 (19) | 13.0 (23) |
| 256 | 8 | 2.4 | 720 | 44.2 (23) | 42.0 (19) | 29.9 (23) |
| 256 | 16 | 25 | 252 | 9.9 (14) | 8.7 (20) | 6.5 (24) |

A host's traffic doesn't grow with the number of hosts. For the 2B job in bf16 on 64 hosts of 32 cores, the store's speed decides the time kept:

| Store, GB/s | Written in two weeks at 1 preemption a day | Time kept | Written at 10 a day | Time kept |
|--:|--:|--:|--:|--:|
| 2 | 0.06 PB | 99.7% | 0.20 PB | 98.6% |
| 1 | 0.04 PB | 99.5% | 0.14 PB | 97.8% |
| 0.5 | 0.03 PB | 99.3% | 0.10 PB | 96.6% |

Keeping 98% at ten preemptions a day takes a store of about 1.2 GB/s, or more saves by `checkpoint.seconds`.

## How far to trust it

The network's use of the cores, the jitter, Muon's factor and the idle time were fitted on 16 virtual machines of 8 Zen 5 vCPUs, whose
network was a tunnel that ran on those vCPUs. With a network card that does that work, steps will be shorter than `plan` says.
On 64 such hosts, which it wasn't fitted to, it was within 15% of the measured steps. Nothing has run on more.

With integer sums, the fullest host took about the first memory figure, or up to 1 GiB less, with saves and recoveries too. With the tree, the median host took less, and
the fullest took 1.7 GiB more, which is within the second figure. On four small hosts [with no memory to spare](leads_that_held/memory.md), none passed the first.

Pipeline stages: their times are simulated, and have been compared with two clusters':
on 16 hosts of 8 Zen 5 vCPUs, with AdamW and 48 rows, this model's third step took 183 s, where `plan` said 180.
On 64, whose paces differed by a factor of two, steps took 147 s, where it said 118 for equal hosts. The cuts' slots, the paths and `plan` have changed since, and that comparison hasn't been repeated.

# What left the page for 0.7.0

The page keeps one table for each claim, with a command in `benchmarks/`. These sections compared releases, told a history, or came from experiments that nobody maintains. They have the words that they had.

## 0.5.0 against earlier releases, from launch to exit

```sh
python journal/experiments/time_a_release.py 32 medium:1:6:train.precision=int8   # cores, then config:hosts:steps:overrides
```

These are committed tokens/s from launch to exit, with the start and all saves, as the median and range of three runs in turn on 32 Zen 3 vCPUs.
S has 5.5M parameters and ran for 30 or 40 steps. M has 125M and ran for 6 or 7. Several hosts are processes of that machine, which talk TCP. "Late" means int8, integer sums, Muon and the delay.

| Against | Job | That release | 0.5.0 | Ratio | Ratio after step 2 |
|---|---|--:|--:|--:|--:|
| 0.4.0 | S, fp32, a save every 10 steps | 50,145 (45,830-51,537) | 51,689 (48,737-53,084) | 1.03 | 1.05 |
| | M, int8 | 3,532 (3,178-3,592) | 3,579 (3,280-3,717) | 1.01 | 0.98 |
| | M, late, 4 hosts | 2,224 (2,090-2,346) | 2,550 (2,483-2,701) | 1.15 | 1.06 |
| | S, late, 4 hosts | 49,379 (46,258-53,368) | 47,845 (45,083-50,607) | 0.97 | 0.97 |
| | the same, with a save every 10 steps | 48,300 (47,875-52,272) | 50,004 (45,723-53,396) | 1.04 | 1.02 |
| 0.4.0, with `int8-full` in 0.5.0 | M, int8 | 3,532 (3,178-3,592) | 3,967 (3,724-4,265) | 1.12 | 1.12 |
| | M, late, 4 hosts | 2,224 (2,090-2,346) | 2,669 (2,618-2,944) | 1.20 | 1.13 |
| the first complete commit, 01483c1 | S, fp32, a save every 10 steps | 34,832 (29,960-36,803) | 37,973 (34,232-47,054) | 1.09 | 1.17 |
| | the same in bf16 | 35,958 (35,875-36,820) | 47,032 (40,004-47,580) | 1.31 | 1.39 |
| | the same in fp32, on 4 hosts | 34,271 (20,955-34,390) | 41,013 (38,292-42,385) | 1.20 | 1.28 |
| | M, fp32 | 1,895 (1,358-2,091) | 2,486 (2,187-2,534) | 1.31 | 1.38 |
| 01483c1, with `int8-full` in 0.5.0 | S, bf16, a save every 10 steps | 35,958 (35,875-36,820) | 54,848 (47,909-57,613) | 1.53 | 1.68 |
| | M, fp32 | 1,895 (1,358-2,091) | 3,418 (3,016-3,595) | 1.80 | 1.94 |

With equal specs, 0.4.0 and 0.5.0 gave the same digests at every step. 01483c1 is older than the frozen arithmetic, and has other bits.
0.5.0 is slower in one row because it saves every step there, which `checkpoint.sums = false` turns off. Other tenants disturbed two of the three rounds against 01483c1, hence those wide ranges. In the quiet round, the two ratios of M were 1.21 and 1.63.

## Recovery on real hosts

Seven digests up to step 39 were compared with runs without stages, and were equal. Four processes were killed, apparently for memory. A fix for that has not been confirmed on real hosts.
[On 16 hosts without stages](changes-of-real-hosts.md), with another store, a single notice, silent host or join cost 13 to 22 s, and a silent leader 154 s.

## Two weeks' worth of changes

`python -m benchmarks.long_soak.simulated` plays the whole two weeks, 100,000 steps and 5,000 changes, with the real protocol and log but made-up ranks. Each of its steps is a checkpoint.

| Tenth of the run | 1st | 4th | 7th | 10th |
|---|--:|--:|--:|--:|
| a follower's four processes: private MiB | 186 | 191 | 188 | 194 |
| their descriptors; threads | 177; 9 | 177; 9 | 177; 9 | 177; 9 |
| the leader's agent: private MiB | 49 | 70 | 109 | 143 |
| a step: ms | 50 | 62 | 56 | 67 |
| from a kill to a new step: s | 0.8 | 1.3 | 0.9 | 1.1 |
| requests: a step; `status`; a resume | 31; 131; 1,090 | 44; 129; 1,323 | 42; 131; 1,395 | 51; 148; 1,263 |
| `verify`: s | 0.7 | 7 | 16 | 14 |
| simulated: requests a step | 60 | 62 | 61 | 63 |
| simulated: KiB of log a step | 15 | 55 | 106 | 122 |

The leader's memory was measured before [a fix to its handling of the log](two-weeks-on-one-machine.md), and the run has not been repeated.
The store gains a checkpoint for each `checkpoint.keep_every` steps. Log entries grow, since they list those, the ranges of unchecked steps, and about the last thousand machines.

## A loaded model, and whole commands

`python journal/experiments/sampling_times.py bf16 3 CASE src` times SmolLM2-135M once it is loaded. These are milliseconds on a busy Zen 4
machine, as the median and range of two or three runs. The first three cases had four cores, and the others three.

| Case | What is timed | Time |
|---|---|--:|
| `memory` | reading as many bytes as the weights have | 6.0 (5.7-6.3) |
| `decode` | a token after a short prompt, at 50% of the memory's speed | 12.0 (9.8-13.1) |
| `long` | a token after 4,096, at 59% | 13.7 (12.4-19.3) |
| `eight_samples` | the first token of eight samples of a prompt of 256 | 232 (218-246) |
| `next_turn` | the first token after 16 more, in a chat of 1,000 | 68 (67-68) |
| `choices` | four answers to each of four questions of 200 tokens | 617 (524-709) |

`python journal/experiments/command_times.py 3 all src` times whole commands on that model, with its tokenizer cached. These are seconds on four cores of the same
machine, whose load was over twice its cores. A figure with a range is the median of three runs, and the rest are single runs.

| Case | What is timed | Time |
|---|---|--:|
| `first_token` | `generate`, for one token in fp32 | 3.9 (3.5-6.3) |
| `python` | the same with `samebits.load`, in a new process | 3.3-3.7 |
| `prompts` | `generate`, for up to 64 tokens after each of 16 uneven prompts | 13.7 |
| `score_one` | `score`, for one short text | 3.6 (3.4-3.6) |
| `score_many` | `score`, for 100 uneven texts | 10.6 |
| `prepare_one` | `prepare`, for one short text | 1.2 (1.1-1.4) |
| `texts` | `prepare`, for 40,000 uneven texts | 10.0 |
| `chats` | `prepare`, for 4,000 chats of two exchanges | 5.5 |
| `long_chats` | `prepare`, for 8 chats of 1,000 exchanges | 6.3 |

On those cores, in single runs, an iteration of [the GRPO example](../docs/guides/feeds.md#grpo) took 1.01 times its sampling plus its step.
Its 40 steps took the right answers among 640 new samples from 35% to 96%, and gave the same digests through four kills and four layouts.
From `from_torch` to the end of step 1 took 32 and 37 s in two runs, with 8 rows of 128 tokens.

## Experts and the hybrid in int8-full

These use the commands of [the page's sections on experts and the hybrid](earlier-benchmarks.md#experts) with `--precision int8-full`, on Zen 4 cores of a very busy machine. Each run's tokens/s in forward and backward is listed. Equal runs differed by up to a third.

| Ours | Against | Cores | Ours, tokens/s | The other's | Ratio | In whole steps |
|---|---|--:|--:|--:|--:|--:|
| a block of 64 experts, `--rows 2` | a dense block | 4 | 1,784, 2,110 | 2,602, 2,644 | 0.74 | 0.64 |
| the same, and all tokens choose the same 8 | a dense block | 4 | 2,017, 2,102 | 2,602, 2,644 | 0.79 | 0.68 |
| the layer alone, `--bare --rows 2` | a dense layer | 4 | 3,517, 2,568 | 6,146, 4,687 | 0.56 | 0.42 |
| the hybrid, rows of 32,768 | a Llama | 4 | 450 | 237 | 1.9 | 1.9 |
| the hybrid, rows of 2,048 | PyTorch in bf16 | 1 | 175, 167 | 109, 109 | 1.6 | 1.4 |
| 64 experts, rows of 2,048 | PyTorch in bf16 | 1 | 587, 583 | 359, 319 | 1.7 | 1.1 |
| 256 experts, rows of 8,192 | PyTorch in bf16 | 2 | 856 | 533 | 1.6 | 1.4 |

Other work began on those cores during the runs of 32,768 tokens, so that ratio is the least certain.

## Single measurements

| What | Figure | Method |
|---|---|---|
| Error of SmolLM2's `fp32` gradients against float64, over a tensor's largest value | 4.0e-5 in the median tensor and 5.4e-4 in the worst. PyTorch has 3.6e-6 and 6.8e-5 | `python journal/experiments/gradient_error.py` |
| Activations that a layer of the 2B model keeps for a row of 2,048 tokens | 177 MiB in `int8`, and 101 in `int8-full` | [counted](int8-full.md) |
| The check against PyTorch of Qwen3.5-9B's shape, on three cores | 11 minutes, and 10.7 GiB with its activations on disk | [one run](large-imports.md) |

# What left the page when the manual was halved

The page keeps one table for each claim. These are the details behind those tables, and the side measurements, in the words that they had.

## Real hosts

- The 2B job had the same digests with and without stages. Its full saves took 32 to 36 s beside training, and the 9B job's took 145 s.
- On 256 hosts, a silent loss cost 25 s and a join 23 s. Both steps had the same digests when 192 hosts redid them from the store.
- The 9B jobs' digests were compared with nothing. With rows of 8,192, the first step took 702 s, and its full save 250 s.

## Recovery of a tiny model

`python -m benchmarks.recovery --hosts 4 --ranks 1 --repeats 3 --minutes 1` trains `examples/tiny.toml` with float gradients over loopback, with the default time-out of 15 s.
These are seconds from the fault until the run is past where it had been, as the median and range of three, on four Zen 4 cores of a busy machine.
All 3,240 steps, and 193 redone ones, equalled the reference.

| The fault hits | Killed | Silent |
|---|--:|--:|
| a rank | 0.6 (0.5-1.1) | 16.0 (15.6-16.8) |
| a host | 1.9 (1.0-2.0) | 16.6 (16.1-17.2) |
| the leader | 1.6 (0.4-1.6) | 16.8 (16.8-17.2) |

No reported save was lost when power was cut just after it. That was tried on loop devices with ext4: under a directory, and under MinIO on one drive, on four, and on two erasure sets of two.

Two or three of the lost points are hosts that idle after their notice. `status` sees those only with `cluster.notice`. `plan --preemptions 180` predicts 92% with these links.
After the loss of all hosts, a new step took 110 to 119 s.
Float gradients redo the steps since the last full save, and [keep far less](spot-fleet.md#float-gradients).

### Two weeks' worth of changes

`python -m benchmarks.long_soak --steps 30000 --changes 1400 --timeout 1.5` trains a tiny model on two to four hosts, with integer sums, Muon, the delay, held-out passes and nine amendments.
A fifth of the run has two stages. The leader and one other host last throughout. On three busy cores of an AMD EPYC, an hour held 1,362 joins, notices, kills and silences.
All 30,000 steps, and 1,604 redone ones, equalled the reference, and all replayed. Steps this fast share their checkpoints.

`python -m benchmarks.long_soak.simulated` plays the whole two weeks, 100,000 steps and 5,000 changes, with the real protocol and log but made-up ranks. Each of its steps is a checkpoint.

| Tenth of the run | 1st | 10th |
|---|--:|--:|
| a follower's four processes: private MiB | 186 | 194 |
| a step: ms | 50 | 67 |
| from a kill to a new step: s | 0.8 | 1.1 |
| requests: a step; `status`; a resume | 31; 131; 1,090 | 51; 148; 1,263 |
| `verify`: s | 0.7 | 14 |
| simulated: requests a step | 60 | 63 |
| simulated: KiB of log a step | 15 | 122 |

The leader's agent grew from 49 to 143 MiB. [Its handling of the log has since changed](two-weeks-on-one-machine.md), and has not been measured again.
Log entries grow because they list the kept checkpoints, the ranges of unchecked steps, and about the last thousand machines.

## Learning, seed by seed

A precision's arithmetic never changes, so these runs are not repeated for each release. From scratch, bf16's own seeds differ by 0.5%, so a smaller gap can't be seen. No larger model was compared.

| Task | Precision, gradients | Held-out loss, seeds 0 to 2 | Against bf16 |
|---|---|---|---|
| A Llama of 20M from scratch, on 100M tokens | bf16, fp32 | 2.1634, 2.1728, 2.1621 | |
| | int8, fp32 | 2.1712, 2.1642, 2.1754 | 0.19% higher |
| | int8, bf16 | 2.1564, 2.1738, 2.1652 | 0.04% lower |
| SmolLM2-135M, continued from 3.0066 on 0.8M tokens | bf16, fp32 | 2.7390, 2.7365, 2.7356 | |
| | bf16, bf16 | 2.7391, 2.7367, 2.7358 | 99.9% of its drop |
| | int8, fp32 | 2.7399, 2.7376, 2.7365 | 99.6% |
| | int8, bf16 | 2.7397, 2.7378, 2.7366 | 99.6% |
| distilgpt2, continued from 3.7969 on 1.2M tokens | bf16, fp32 | 3.0875, 3.0882, 3.0867 | |
| | int8, fp32 | 3.0879, 3.0878, 3.0871 | 100.0% |
| | int8, bf16 | 3.0882, 3.0881, 3.0872 | 99.9% |

![Training losses, and their differences from bf16's](../docs/learning.svg)

On two small published models, one batch's median weight gradient in int8 was 7 to 9% from float32's, where bf16's was 2 to 4% ([the method](int8-scheme.md)).

### Integer sums and the delay

The task `small` is a Llama of 7.2M parameters, trained from scratch for 5,000 steps. With Muon, each side has the best of four learning rates. No larger model than these was compared.
These runs used [the earlier rules](../docs/canonical-order/step.md#integer-sums) for quanta and offsets, so a new run gives other bits.

| Task | Optimizer | Gradients | Held-out loss, seeds 0 to 2 |
|---|---|---|---|
| `small` | AdamW | `fp32` | 2.3510, 2.3412, 2.3503 |
| | | `integer` | 2.3535, 2.3409, 2.3510 |
| | Muon | `fp32` | 2.2464, 2.2494, 2.2539 |
| | | `fp32`, a run of 4,500 steps | 2.2624, 2.2663, 2.2719 |
| | | `integer`, with the delay | 2.2518, 2.2496, 2.2538 |
| SmolLM2-135M, continued for 200 steps | AdamW | `fp32` | 2.7390, 2.7365, 2.7356 |
| | | `integer` | 2.7391, 2.7364, 2.7354 |

Both gaps are smaller than the seeds' spread. Going by the shorter run, the delay needs about 1% more tokens for the same loss. [The journal](one-step-late.md#how-it-learns) has the other rates, and the delay on SmolLM2.

### int8-full

The losses here are samebits's own, in fp32. The continued runs are compared with the bf16 rows above: the corpus was built again, and gave distilgpt2 the same starting loss.
The runs from scratch are short, with `--set` for the steps, batch, warmup and optimizer, and bf16 ran again beside them.

| Task | bf16, from seed 0 on | `int8-full` | Against bf16 |
|---|---|---|---|
| `small`, with Muon: 600 steps of 16 rows, warmup 50 | 3.9198, 3.9071, 3.9384 | 3.9233, 3.9023, 3.9365 | 0.03% lower |
| `scratch` with Muon: 400 steps of 4 rows, warmup 40 | 5.2700, 5.3321, 5.3125 | 5.2780, 5.3262, 5.3145 | 0.03% higher |
| distilgpt2, continued from 3.7969 | 3.0875, 3.0882, 3.0867 | 3.0889, 3.0898, 3.0883 | 99.8% of its drop |
| SmolLM2-135M, continued from 3.0066, with one seed | 2.7390 | 2.7409 | 99.3% |

Larger models were only **simulated**, in PyTorch on a GPU, with a vocabulary of 150,000. At 914M parameters, `int8` and `int8-full` with integer sums ended within 0.07% of bf16 after 300 steps.
The delay ended 3.1% higher, and 1.8% higher after 750 steps. Each had one seed. [The journal](int8-full.md#larger-models-simulated) has the method.

### Experts and a hybrid in int8

`python -m benchmarks.learning.architectures KIND TEXT OUT` imports four layers of width 128 from transformers, and trains them with Muon for 300 steps of 4,096 tokens, at one untuned learning rate.
The text was the bytes of Tiny Shakespeare, and the loss is on its last tenth. In int8, over 90% of the linear layers' arithmetic is in int8. No larger model of these kinds was compared.

| Kind | Precision, gradients | Held-out loss, from seed 0 on | Against bf16 |
|---|---|---|---|
| `hybrid`: Qwen3.5 | bf16, fp32 | 1.5641, 1.5555, 1.5566 | its seeds differ by 0.6% |
| | int8, integer | 1.5645, 1.5521, 1.5690 | 0.20% higher |
| `experts`: Qwen3-MoE, 4 of 16 | bf16, fp32 | 1.6723, 1.6472, 1.6328, 1.6711, 1.6370, 1.6380 | its seeds differ by 2.4% |
| | int8, integer | 1.6803, 1.6643, 1.6362, 1.6593, 1.6382, 1.6443 | 0.24% higher |

## The GRPO example

On those cores, in single runs, an iteration of [the GRPO example](../docs/guides/feeds.md#grpo) took 1.01 times its sampling plus its step.
Its 40 steps took the right answers among 640 new samples from 35% to 96%, and gave the same digests through four kills and four layouts.

## Experts

`python -m benchmarks.experts --ranks 4 --count 64 --seq 2048` compares experts with a dense model that has the same active parameters.
These are shares of its rate in forward and backward, without the update: medians of three runs on four Zen 4 cores of a busy machine.

| | Even loads | All tokens choose the same 8 |
|---|--:|--:|
| a whole block, int8 and integer sums | 77% | 78% |
| a whole block, bf16 and the tree | 88% | 81% |
| the layer alone (`--bare`), int8 and integer sums | 58% | 57% |

## A hybrid

`python -m benchmarks.hybrid --ranks 1 --threads 3 --part 4` runs four layers of Qwen3.5-9B, with a quarter of their heads and MLP, beside a Llama of that size.
These are tokens a second in forward and backward, on three Zen 4 cores of a busy machine. Each is from one run of one or two steps.

| Rows | Options | Llama | Hybrid |
|--:|---|--:|--:|
| 8,192 | `--precision bf16` | 361 | 389 |
| 8,192 | `--precision int8` | 490 | 510 |
| 32,768 | `--precision int8 --seq 32768 --recompute` | 230 | 401 |

## Experts and the hybrid against PyTorch

```sh
BOTH="--precision bf16 --precision int8"
python -m benchmarks.hybrid pytorch hybrid $BOTH --ranks 1 --part 4 --seq 2048 --steps 3
python -m benchmarks.experts pytorch experts $BOTH --setup allocator=tcmalloc --rows 1 --ranks 1 --count 64 --seq 2048
python -m benchmarks.experts pytorch experts $BOTH --setup allocator=tcmalloc --rows 1 --ranks 2 --dim 1024 --steps 3 --gradients fp32
```

These are tokens/s, as the median and range of three runs in turn. They ran on one Zen 4 core, or on two for 256 experts, which other work on a very busy machine shared.
A run times one step after two of warm-up, or three steps with 64 experts. The rows for 256 experts may understate our steady rate: in a smaller model, our third pass took 1.4 times as long as most later ones.

| Model | What is timed | PyTorch, bf16 | Ours, bf16 | Ours, int8 | Times PyTorch: bf16, int8 |
|---|---|--:|--:|--:|--:|
| the hybrid, rows of 2,048 | forward and backward | 132 (127-135) | 129 (117-134) | 192 (189-193) | 1.0, 1.5 |
| | whole steps | 130 (124-133) | 118 (105-121) | 168 (163-168) | 0.9, 1.3 |
| 64 experts, rows of 2,048 | forward and backward | 390 (368-409) | 427 (419-450) | 546 (468-596) | 1.1, 1.4 |
| | whole steps | 366 (345-382) | 274 (257-298) | 314 (274-335) | 0.7, 0.9 |
| 256 experts, rows of 8,192 | forward and backward | 679 (660-693) | 670 (509-729) | 807 (770-859) | 1.0, 1.2 |
| | whole steps | 656 (634-669) | 584 (456-644) | 698 (662-730) | 0.9, 1.1 |

- The experts are in one block, have a width of 512, and a token takes 8, as in Qwen3.5-35B-A3B. With 256, the stream is half as wide as that model's, to fit in 10 GiB.
- PyTorch runs transformers' own classes with compiled blocks, `grouped_mm` experts, `sdpa` attention and fused AdamW. That was the fastest of [the set-ups tried](architectures-against-pytorch.md#tuning-pytorch).
- A step has only one row, so the update weighs more than in most jobs. PyTorch's is all in bf16. Ours keeps float32 master weights and moments, and hashes the state.

## Padding

`python -m benchmarks.padding --ranks 3 --steps 4` trains a small Llama on rows with [padding and prompts](../docs/reference/layout.md#padding).
These are tokens a second that are not padding, over whole steps, on an AMD EPYC that was busy with other work. Each is from one run of two or three steps,
and equal runs differed by up to a quarter.

| Rows | bf16 | int8 |
|---|--:|--:|
| packed | 5,723 and 4,755 | 2,529 |
| 90% padding | 4,021 and 4,128 | 1,728 |
| full, and 80% prompt | 6,825 | 3,285 |
| log-normal lengths, counted by their mean | 4,556 | 1,687 |

The int8 column has `--ranks 2 --tp 2 --steps 3 --precision int8 --gradients integer --dim 512 --layers 3 --vocab 16384 --seq 4096 --batch 4`.

## Spot checks

`python -m benchmarks.spot_checks benchmarks/small.toml --block 4 --pairs 8 --set train.precision=bf16` runs S on two hosts of one Zen 4 core, with [spot checks](../docs/guides/silent-faults.md) on and off in turn.
With the default budget of 1%, the checks were charged 0.9% of a step. The busy machine hid any change in the step's time, which measured -2.1% ± 3.5.
A host sent 60% more bytes, and a sweep took 11 steps.

## Other commands

`python -m benchmarks.memory` measures peak memory, without the pages of files. The model is a Llama in bf16 with AdamW, and its step is an increment. These are single runs on three cores of an AMD EPYC.

| Command | 68M parameters, MiB | 222M, MiB | Bytes for each further parameter |
|---|--:|--:|--:|
| `verify` | 112 | 113 | 0.0 |
| `fork` | 185 | 189 | 0.0 |
| `diff` | 222 | 233 | 0.1 |
| `export` | 102 | 132 | 0.2 |
| `eval` | 211 | 506 | 2.0 |
| `reference` | 1,274 | 3,975 | 18 |
| `replay` | 1,832 | 5,750 | 27 |
| `inspect` | 1,841 | 6,115 | 29 |

Where memory is short, `eval`, `reference` and `replay` [use the disk](../docs/guides/audit.md#with-less-memory-than-the-state). A state of 2.7 GiB has replayed on a Linux with 476 MiB.

## Other costs

The first four rows were measured on a busy Zen 4 machine. Their commands are modules of `benchmarks`, as in `python -m benchmarks.kernels`.

| What | Figure | Command |
|---|---|---|
| Matrix products of training on one core, packing included | 54 to 95% of its peak in fp32 and bf16, with a median of 75%. It varies with the machine's load: half of the shapes had 88 to 95% in another run | `kernels --precision P` |
| Digests and checksums | 0.9% of a step of S. A save took 26 ms | `overhead benchmarks/small.toml --cores 2 --precision bf16` |
| Saving and loading 1 GiB on a shared virtual disk | 0.7 and 1.8 GB/s, which is 87% and 102% of the disk's own rate | `storage FOLDER --gib 1` |
| Drift, if replicas' gradients are added in rank order | after 300 steps on 4, 16 or 64 ranks, 96% of the weights differ from one process's | `drift drift.svg` |
| Reading a log of 100,000 steps from a stand-in for S3, at 20 ms a request | `status`, `rows` and `log --last 20` took 1.4 to 2.0 s, and all of `log` 9 s, on a busy machine | `long_log FOLDER` |

## The accuracy of `plan`

`plan` was fitted to the 2B model on 16 hosts. For the 64 Zen 5 hosts above, whose cores sustain 360 to 380 GFLOP/s in int8 over links of 2.4 Gbit/s, it gave these steps:

| Job | `plan`, s | Against the measured step |
|---|--:|---|
| 2B | 13.6 | 5% too long |
| 2B in two stages | 13.4 | 9% too short |
| 9B in eight stages | 118 | 20% too short |

`plan` took the hosts to be equal, though in the 9B job their speeds differed by a factor of two. That row predates its present simulation of stages, which gave 393 s for rows of 8,192, against 394 in the one step timed.
It counted only about 60% of the bytes that were sent there. Its cost of a preemption has not been checked on a large job.


## Release 0.6.0's spot fleet on one machine

The figures below are from the benchmark as release 0.6.0 has it. That runs in real time, with a full save of 30 s and 10 s to send all the weights, and values a step by an undisturbed one on as many hosts.
Each row adds up three runs of `--changes 2`, with `--seed` 1, 2 and 3, on an AMD EPYC. The model has 23M parameters and integer sums. Six changes are a small sample.

| `--batch` | Calm step | Time kept | Each run |
|--:|--:|--:|---|
| 176 | 19 s | 88% | 91, 76, 94% |
| 1056 | 90 s | 84% | 93, 82, 78% |

Two or three of the lost points are hosts that idle after their notice. `status` sees those only with `cluster.notice`. `plan --preemptions 180` predicts 92% with these links.

## Figures that left the guides

These stood in the manual without their commands, and were not measured again for release 0.7.0.

### Each precision on each processor

`samebits kernels` names your [instruction set](../docs/reference/kernels.md). These are rough rates of whole steps, from [the benchmarks](../docs/benchmarks.md#one-host-against-pytorch) and from this page.

| Processor | Against | `bf16` | `int8` | `int8-full` | What `int8-max` adds |
|---|---|--:|--:|--:|---|
| AMD Zen 5, `avx512bf16`, as Zen 4 has | PyTorch's bf16 | 1.5 to 2 | 2 | 2 to 2.5 | not timed |
| Intel with `amx` | PyTorch's bf16 | 0.5 | 1 or more | 1.5 or more | Muon in a fifth of the time, in [a prototype](next-precision.md#muon) |
| Intel with `avx512vnni` | our `fp32` | 1 | 2 | 2.5 | Muon, and long rows' forward attention, in a third of the time |
| `avx2`, such as AMD Zen 3 | our `fp32` | 1 | 1.3 | 1.4 | those two in about two thirds of the time |

### Recomputing activations

The sizes are for a layer of `benchmarks/nine_billion.toml`, on a row of 8,192 tokens.

| `plan` shows | Every block also recomputes | MiB that a layer keeps | Forward arithmetic that is repeated |
|--:|---|--:|--:|
| 0% | | 1,328 | 0% |
| 25% | cheap values, such as norms and gates | 1,312 | 0% |
| 50% | products, but for attention's operands | 288 | 53% |
| 75% | attention's operands | 192 | 63% |
| 100% | attention | 128 | 77% |

### Others

- Halving `layout.micro_batch` on one host saved up to a quarter of the memory, and cost 5 to 25% of the speed.
- In a simulation of the 9B job with the delay, one leaf for each host delivered 8% less than one and a half, and half a leaf over a third less.
- The cipher takes about 0.1 s of a core for each GB, on a processor with VAES (`python -m benchmarks.network.links`).

# What was measured again for 0.7.0

## One host against PyTorch, in 0.6.0

Rates are tokens/s, on 16 of a Zen 5 machine's 32 vCPUs, with the others idle. Each is the mean of two runs, which differed by up to 17%.
The lead [may be far smaller on an idle Zen 4](three-times-pytorch.md#the-table-against-pytorch-is-still-owed).

| Model | Tokens a step | PyTorch, bf16 | `int8` | `int8-full` | Times PyTorch | GiB, in that order |
|---|--:|--:|--:|--:|--:|--:|
| Llama, 5.5M | 16,384 | 54,442 | 120,962 | 123,918 | 2.2, 2.3 | 5.5, 1.8, 1.6 |
| Llama, 125M | 16,384 | 3,440 | 8,142 | 8,640 | 2.4, 2.5 | 4.7, 11.2, 8.8 |
| distilgpt2, 82M | 8,192 | 3,970 | 8,090 | 10,440 | 2.0, 2.6 | 3.8, 6.2, 5.5 |
| six layers of the 2B model | 4,096 | 766 | 1,334 | 1,375 | 1.7, 1.8 | 10.6, 14.8, 15.4 |
| TinyLlama, 1.1B | 4,096 | 408 | 726 | 742 | 1.8, 1.8 | 22.2, 30.7, 28.7 |
| six layers of Qwen3-0.6B | 8,192 | 774 | 1,608 | 2,200 | 2.1, 2.8 | 9.6, 11.6, 10.4 |

## Published models, without bf16 instructions

| Task | Cores | Runs | Ours | The other | Which is |
|---|---|--:|--:|--:|---|
| `lora` on 1.1B, tokens/s | 8 of a busy Zen 3 | 1 and 2 | 153 | 78-90 | PEFT in float32, compiled |
| `held-out` on 1.1B, tokens/s | the same | 1 and 2 | 176 | 138-174 | transformers in float32 |
| `decode` on 1.1B, tokens/s | 2 of a busy Ice Lake | 3 | 10.4-11.6 | 6.7-7.5 | llama.cpp, Q8_0 |
| | 8 of a Zen 3 | 3 | 27-29 | 44-50 | the same |
| `decode` on 135M, tokens/s | the same | 3 | 102-115 | 189-214 | the same |
| `start` on 135M by `from_torch`, seconds to the end of step 1 | the same | 1 | 25.4 | 6.8 | `samebits.pretrained` |

Neither processor has instructions for bf16, with which PyTorch would be faster. llama.cpp is the copy in llama-cpp-python 0.3.38, built for the machine. Both sides decode 96 tokens after 512, but it chooses no tokens.
With only AVX2, as on Zen 3, we read twice its bytes for a token.

## Other costs, in 0.5.0 and 0.6.0

These were measured on busy AMD machines.

| What | Figure | Command |
|---|---|---|
| Matrix products on one core | 54 to 95% of its peak, with a median of 75% | `kernels --precision P` |
| Digests and checksums | 0.9% of a step | `overhead benchmarks/small.toml --cores 2 --precision bf16` |
| Spot checks | charged 0.9% of a step; a host sent 60% more bytes | `spot_checks benchmarks/small.toml --block 4 --pairs 8 --set train.precision=bf16` |
| Saving and loading | 87% and 102% of the disk's own rate | `storage FOLDER --gib 1` |
| Rows that are 90% padding | 68 to 87% of packed rows' rate | `padding --ranks 3 --steps 4` |
| Memory, in bytes a parameter | about 0 for `verify`, `fork`, `diff` and `export`; 2 for `eval`, 18 for `reference`, 27 for `replay` | `memory` |
| Recovery of a tiny model | 0.6 to 1.9 s after a kill, and about 17 s after a silence | `recovery --hosts 4 --ranks 1 --repeats 3 --minutes 1` |
| 30,000 steps through 1,362 changes of hosts | all equalled the reference; a step slowed from 50 to 67 ms | `long_soak --steps 30000 --changes 1400 --timeout 1.5` |
| Drift, if replicas' gradients are added in rank order | after 300 steps on 4, 16 or 64 ranks, 96% of the weights differ from one process's | `drift drift.svg` |

## Real fleets on Zen 4, before release 0.7.0

The 2B job ran on 9 to 15 hosts of 8 Zen 4 vCPUs, through six of [a spot fleet's changes](../docs/benchmarks.md#a-spot-fleet) in 24 minutes. It had 24 rows, `int8-full` and spot checks.
Each column is one run, on the same hosts. The 23 steps that both runs took had equal digests. The journal has [the commands](fleet-on-one-machine.md#the-lines-for-the-real-fleet) and [where the time went](real-2b-fleet.md).

| | The fleet's step | Lockstep, in release 0.6.0 |
|---|--:|--:|
| delivered share | **44%** | 35% |
| tokens/s | 814 | 643 |
| share of calm steps | 50% | 66% |
| time kept | 88% | 53% |
| longest step, s | 130 | 298 |

On the fleet's step, notices of 30 and 120 s cost under 5 s, and joins of five and six hosts cost 22 to 27 s. A silent loss of six hosts, with a join just after it, cost 90 s.
The step was tuned on this same series of changes, and ran at commit 66f4d4d4, without the present rules for slow hosts. Other tenants took 8% of the cores' time in its run, and 5% in the other. The store was slow: a full save took 90 to 232 s.

So **a calm fleet is slower on the fleet's step than in lockstep.** That also holds with AdamW and no delay, in `python -m benchmarks.spot --hosts 4 --changes 4 --gap 160`.
Each figure is one run's tokens/s, on four Ice Lake vCPUs of a busy machine, with a change about every second step. The journal has [the two jobs](fleet-without-the-delay.md#against-lockstep).

| Model's width | Calm: the fleet's step | Lockstep | Through changes: the fleet's step | Lockstep |
|---|--:|--:|--:|--:|
| 512, without parcels | 1,185 | 1,510 | 304 | 237 |
| 1,024 | 1,738 | 1,934 | 1,700 | 1,457 |

No reported save was lost when power was cut just after it, on loop devices under a directory and under MinIO.

### The first 9B fleet

`benchmarks/targets/llama-9b.toml` took seven steps on up to 64 hosts of 8 Zen 4 vCPUs and 31 GiB, with no stages and no kill for memory. A step had 72 rows of 8,192 tokens, and a host alone took a median of 245 s a row.

| | Mean hosts | Delivered share | Tokens/s |
|---|--:|--:|--:|
| two steps through three joins, two notices and a silent loss of five | 59 | **47%** | 961 |
| 20 calm minutes after the loss of half | 30 | 72% | 736 |

A leaf counts for the part of it that lies in the timed stretch. The silent loss of half cost about 350 s. A step that met a silent loss and joins got the same digest when 26 calm hosts replayed it with another TP degree, which took 20 minutes.
This is one run, at commit 72f5bbfc. There, each silent loss also had other hosts' leaves computed again, since frames got little of the disk. The journal has [the commands, and where the time went](real-9b-fleet.md).

## A 2B fleet in 0.7.0

These ran on Zen 5 hosts, at commit 1806fc97.

The first three lines have Muon, the delay and 24 rows, on 6 to 16 hosts. The last is [the recipe](../docs/guides/spot-fleet.md): AdamW without the delay, with 96 rows, on 6 to 14 hosts.

| | Minutes | Delivered share | Tokens/s | Share of calm steps |
|---|--:|--:|--:|--:|
| the fleet's step, in `int8-max` | 57 | **36%** | 1,126 | 44% |
| the first part of that run | 24 | 36% | 1,320 | |
| release 0.6.0 in lockstep and `int8-full`, through that part's changes on other hosts | 23 | **39%** | 1,387 | 51% |
| the recipe, in `int8-full` | 24 | **49%** | 1,227 | 75%, in its only calm step |

So **with two quick leaves for each host in a step, the fleet's step was slower than lockstep, even through changes.** Its changes cost less, but its calm steps were longer. On Zen 4 hosts, whose leaves took twice as long, [it was ahead](real-2b-fleet.md).
The first line includes four minutes in which the store was full. Without them its share is 38%, and the calm share leaves them out.

| Seconds that a change cost, against the same run's calm steps | The fleet's step | Release 0.6.0 |
|---|--:|--:|
| a join of one host | 5 | 12 |
| a notice of 120 s for one | 19 | 65 |
| a notice of 30 s for four | 11 | 73 |
| a silent loss of two, with a join just after it | 49 | 120 |
| a silent loss of three, with a join of six | 84 | |

A stretch with that last change got the same digests when it was replayed in lockstep, with two stages and another TP degree. That run's first three steps, and the recipe's first two, equal those of `samebits reference` on other processors.
