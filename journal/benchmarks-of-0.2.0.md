# The benchmarks of release 0.2.0

This was that release's page of benchmarks. "This version" is 0.2.0, but for the section on a long log, and commands may have changed since.
[Today's page](../docs/benchmarks.md) is shorter. Pairs are samebits / PyTorch 2.13, and a
figure with a range is the median of three runs. [Other entries](README.md#measurements) have the detail.

| Topic | Sections |
|---|---|
| One machine | [training](#training-on-one-machine), [kernels](#kernels), [a 2B model](#2b-parameters-on-one-machine) |
| Learning | [int8 and bf16 gradients against bf16](#how-well-each-arithmetic-learns) |
| Many hosts | [a 2B model](#a-2b-model-on-16-hosts), [a small one](#training-across-machines), [uneven hosts](#a-slow-host-and-a-lost-one), [recovery](#recovery), [1,024 ranks](#1024-ranks-on-one-machine), [drift](#drift-without-a-fixed-order) |
| The rest | [generation](#generation), [other commands](#other-commands), [checkpoints](#checkpoints), [the accuracy of `plan`](#the-accuracy-of-plan) |

## What these figures don't show

- All machines were virtual, with AMD Zen 3, 4 or 5 processors. Their speed drifts with other tenants' load,
  so compare only within a row. Nothing was timed on Intel or Arm.
- The 2B model has run on many machines only for a dozen steps at a time, with at most 8 vCPUs a host.
- These sections were measured on release 0.1.0, and not again, unless a table says otherwise: the 2B model on one machine, training across machines,
  recovery on separate machines, 1,024 ranks, other commands and checkpoints. So were the kernels' products on Zen 4.
- Only a few PyTorch set-ups were tried for most rows, so a better one may exist.

## Training on one machine

On 16 Zen 5 vCPUs, samebits trains 1.4 to 2.1 times as fast as tuned PyTorch with both in bf16, and 1.9 to 2.7 times with ours in int8. Its digests, log
and checkpoints are on. The lead is smallest on the largest models. On all but the smallest it takes more memory, which [another layout reduces](#what-the-layout-and-the-checks-cost).

```sh
pip install '.[peer]'            # also needs a C compiler, and tcmalloc (libtcmalloc-minimal4)
python -m benchmarks.compare benchmarks/medium.toml --cores 16 --precision bf16 --precision int8 --json results.jsonl
python -m benchmarks.chart results.jsonl chart.svg
```

![The speed of samebits over PyTorch's](performance-of-0.2.0.svg)

| Job | samebits, tokens/s | PyTorch | Ratio | Of peak FLOP/s | GiB | First step, s |
|---|--:|--:|--:|--:|--:|--:|
| S fp32 | 55,696 (54,229-57,226) | 33,283 (31,951-33,880) | 1.67x | 59% / 35% | 1.3 / 1.9 | 1.7 / 8.6 |
| S bf16 | 91,731 (91,224-97,490) | 47,647 (47,553-49,043) | 1.93x | 53% / 28% | 1.3 / 5.4 | 1.5 / 14.2 |
| S int8 | 116,954 (115,616-118,991) | the same | 2.45x | 68% / 28% | 1.6 / 5.4 | 1.3 / 14.2 |
| M bf16 | 5,964 (5,359-6,163) | 2,804 (2,759-2,979) | 2.13x | 71% / 33% | 10.7 / 4.7 | 7.4 / 13.3 |
| M int8 | 7,462 (7,395-7,572) | the same | 2.66x | 89% / 33% | 10.7 / 4.7 | 5.2 / 13.3 |
| gpt2 bf16 | 5,902 (5,794-6,247) | 3,835 (3,768-3,846) | 1.54x | 54% / 35% | 5.8 / 3.7 | 3.8 / 9.7 |
| gpt2 int8 | 7,889 (7,226-7,932) | the same | 2.06x | 73% / 35% | 5.8 / 3.7 | 3.0 / 9.7 |
| layers bf16 | 966 (940-1,000) | 654 (645-656) | 1.48x | 63% / 43% | 12.5 / 10.6 | 11.2 / 22.0 |
| layers int8 | 1,235 (1,117-1,244) | the same | 1.89x | 81% / 43% | 12.5 / 10.6 | 8.0 / 22.0 |
| billion bf16 | 484 (396-565) | 344 (333-363) | 1.41x | 64% / 45% | 23.3 / 21.8 | 19.5 / 38.5 |
| billion int8 | 666 (613-740) | the same | 1.94x | 88% / 45% | 23.3 / 21.8 | 14.7 / 38.5 |

In the int8 rows PyTorch runs in bf16, and the peak is bf16's, which is half of int8's. PyTorch's own int8 training, from torchao 0.18, ran M at 55% of the speed of its bf16.

**Tests ran on the machine's other 16 vCPUs throughout.** The bf16 peak was 297 to 335 GFLOP/s a core, where a quiet core reaches 415. That load
may cost PyTorch more than samebits, since its threads are pinned and wait for each other. The lead on an idle Zen 5 has not been measured.

| Job | Config, in `benchmarks/` | Model | Tokens a step | Our layout | PyTorch's |
|---|---|---|--:|---|---|
| S | `small.toml` | a Llama of 5.5M parameters | 16,384 | 16 replicas | DDP on 16 ranks; in fp32, 16 threads |
| M | `medium.toml` | a Llama of 125M | 16,384 | 16 replicas | 16 threads |
| gpt2 | `shapes/gpt2.toml` | distilgpt2's shape, 82M | 8,192 | TP 2 x 8 replicas | 16 threads |
| layers | `shapes/layers.toml` | six of the 2B model's 26 layers, with its vocabulary | 4,096 | TP 16, as the config asks | 16 threads |
| billion | `shapes/billion.toml` | TinyLlama's shape, 1.1B | 4,096 | TP 16 | 16 threads |

### Method

- The two sides run in turn, as separate programs on the same cores, from the same config, on Zipf-distributed tokens.
- samebits runs `samebits train` with its defaults. PyTorch is compiled, with a fused optimizer, a tuned
  allocator, and the set-up in `benchmarks/peer/best.toml`: the fastest of [two to five](measured-against-pytorch.md#the-sweep) that were tried for each job on this machine.
  The one for fp32 was found on Zen 4.
- samebits [rotates its replicas over the cores](../docs/guides/cluster.md#the-processes-on-a-host), which gains most where vCPUs
  differ in speed, as on all of these machines. PyTorch's processes stay pinned.
- The rate is tokens over all the steps after a warm-up, stalls included. A run times 17 steps of S, and only two of the others.
- Digests must agree between runs, or the command fails. The first two must also agree with the reference or,
  in a large job, with another TP degree.
- The peak is a loop of multiply-adds on registers, on the same cores, before each round of runs. A token
  counts as 6 FLOP for each weight in a product, plus the causal half of attention.
- Memory is the largest sum of all processes' PSS, outside the timed steps.
- The first step counts from the launch, with PyTorch's compiler cache warm.

`--peer` tries another PyTorch set-up, such as `int8=model` for torchao's products (`pip install torchao`).
`python -m benchmarks.tune CONFIG --ours "" --ours tp=4 --peer threads=4`
times any layouts and set-ups once each, with no check against the reference. Use it to tune PyTorch for your machine.

### Other processors

Only release 0.1.0 was compared with PyTorch on idle machines, and on the other shapes in `benchmarks/shapes/`.
[Its lead](measured-against-pytorch.md#release-010) on Zen 4 was 1.1 times on the 1B model, and 1.2 to 2.0 times on the rest.
On Zen 3 it was 1.4 to 1.7 times, in fp32. Without bf16 instructions, our bf16 runs at the speed of our fp32, and PyTorch's at a fifteenth of its own.

### int8 and bf16 on AVX2

This version, in turn with release 0.1.0, on 16 vCPUs of noisy Zen 3 machines. Only one step of M was timed in each run, and another
benchmark used the other 16 vCPUs. In bf16, both versions gave the same digests. The cells are tokens/s, and then GiB.

| Job | bf16 | int8 | 0.1.0 in bf16 | PyTorch in fp32 |
|---|--:|--:|--:|--:|
| S | 20,781 (18,615-20,877); 1.3 | 21,693 (17,176-25,833); 1.7 | 21,329 (16,571-24,524); 1.3 | |
| M | 1,130 (1,090-1,421); 12.9 | 1,388 (1,356-1,443); 12.9 | 1,102 (1,089-1,804); 11.3 | 906 (828-988); 15.0 |

Our three ranges overlap in both rows, so these runs show neither a gain nor a loss in speed.
PyTorch ran as `threads=4 micro=2 fused=true`. [The journal](measured-against-pytorch.md#int8-and-this-version-against-010) has every run.

### What the layout and the checks cost

A higher TP degree and a smaller micro-batch hold fewer activations, and bring the memory to within a tenth of PyTorch's. The cells are tokens/s, and then GiB, on the
Zen 5 machine above. Those at TP 4 are single runs, with `--set layout.tp=4` and `layout.micro_batch`, and were not alternated with the others.

| Job | As samebits chooses | TP 4 | TP 4, micro-batch 2 | TP 4, micro-batch 1 | PyTorch in bf16 |
|---|--:|--:|--:|--:|--:|
| M bf16 | 5,964; 10.7 | 5,034; 6.6 | 4,890; 5.4 | 4,536; 5.0 | 2,804; 4.7 |
| M int8 | 7,462; 10.7 | 7,191; 6.6 | | | |
| gpt2 bf16 | 5,902; 5.8 | 6,324; 5.3 | 6,108; 4.0 | | 3,835; 3.7 |
| gpt2 int8 | 7,889; 5.8 | 8,088; 5.3 | | | |

Threads in place of ranks also save memory, and run slower. These are single runs
of `benchmarks.tune` with release 0.1.0, on M in bf16 on 16 Zen 4 cores, with other work on the machine's other cores:

| Ranks x threads | 16 x 1 | 8 x 2 | 4 x 4 | 1 x 16 |
|---|--:|--:|--:|--:|
| Tokens/s | 4,811 | 4,207 | 3,822 | 3,203 |
| GiB | 11.3 | 9.1 | 7.4 | 3.9 |

At TP 8, that release ran S in bf16 at 78% of its best layout's speed on Zen 4, and at 52 to 62% on Zen 5.

In release 0.1.0, digests, checksums and checkpoints took 0.9% of a step of S in fp32, and 1.4% in bf16
(`python -m benchmarks.overhead`). That leaves out the [checks of master weights and moments](../docs/reference/layout.md#corrupted-weights),
which add [about 15%](state-at-rest.md) to the optimizer's update.

### Spot checks

`python -m benchmarks.spot_checks CONFIG --hosts H --ranks R --set train.batch=B` takes blocks of steps with and without
[spot checks](../docs/guides/silent-faults.md) in turn. These ran in fp32 with the default budget of 1%, on 32 Zen 3 vCPUs, over loopback.
The errors are standard errors. The larger models ran only a few blocks, so their noise is larger than the cost.

| Model | Batch | Hosts x ranks | Runs | Step, s | Slower by | MB a host sends in a step | Steps a sweep |
|---|--:|--:|--:|--:|--:|--:|--:|
| S | 16 | 1 x 8 | 6 | 0.33 | 1.2% ± 0.6 | 0 + 5.4 | 25 to 31 |
| S | 16 | 4 x 2 | 6 | 0.40 | 0.5% ± 0.6 | 30 + 1.8 | 20 to 38 |
| S | 16 | 16 x 1 | 6 | 0.31 | 0.9% ± 0.6 | 38 + 0.7 | 18 to 23 |
| M | 8 | 4 x 8 | 3 | 2.1 | -1.4% ± 1.5 | 676 + 33 | 7 to 14 |
| one layer of the 2B model, a vocabulary of 2,048, TP 16 | 2 | 2 x 16 | 6 | 1.7 | 0.4% ± 2.5 | 321 + 44 | 16 to 22 |
| the same | 6 | 2 x 16 | 2 | 3.9 | 0.8% ± 2.7 | 350 + 139 | 6 to 8 |

A rank holds up to three steps' pieces, which `plan` doesn't count. In the last row, a step's were 9 MB.

`python -m tests.cluster.bad_cores benchmarks/small.toml --set train.batch=32 --set train.precision=bf16` trains on 16 hosts of 2 ranks,
on one machine. From step 20, one rank flips one bit in each product, sum or update of one phase. It was caught after 18 steps in the forward
pass, 17 in the backward pass, 23 in the reduction and 51 in the update, by when that kind's turn came. Each time its host was left out, and all steps that stood equalled the reference.

### An imported model, and LoRA

`python -m benchmarks.imported` trains one Llama of width 512 and 6 layers, on 8 rows of 512 tokens, in bf16 on 4 ranks at TP 2. These are seconds a step
in three runs on an idle AMD EPYC, each the median of 6 steps. The fp32 case has no figure from an idle machine.

| Ours | transformers' class, through `from_torch` | Ours, with LoRA of rank 8 on every hidden layer |
|---|---|---|
| 2.28, 2.01, 1.96 | 2.27, 2.04, 1.98 | 1.74, 1.74, 1.70 |

## Kernels

```sh
python -m benchmarks.kernels [--precision bf16] [--isa avx2] [--only attention]
```

Medians from one run on one Zen 4 core, with other work on the other cores. Repeated runs differ by up to
10 points, and by more with a busy neighbour. The measured peak was 117 GFLOP/s for FMA, with AVX-512 or AVX2,
and 235 for VDPBF16PS.

Products include packing and the tree. Each range covers the forward, input-gradient and
weight-gradient products of three layer shapes.

| Of peak FLOP/s | AVX-512 fp32 | AVX-512 bf16 | AVX2 fp32 |
|---|--:|--:|--:|
| Products, model S (1,024 rows, leaves from 32) | 86-93% | 89-92% | 82-91% |
| Products, model M (1,024 rows) | 87-92% | 88-93% | 87-94% |
| Products, odd sizes (609 rows; 378, 1,005, 5,001) | 87-92% | 90-92% | 88-92% |

Attention's figures, forward and backward, count only the unmasked half, and neither the exp nor what the backward pass recomputes. They are
medians of three runs. The Zen 5 machine was busy, and its peaks were 134 and 267 GFLOP/s, where a quiet core reaches 415 in bf16. The Zen 3 one was idle, with a peak of 102.

| Attention, of peak FLOP/s | Zen 5, AVX-512 fp32 | Zen 5, AVX-512 bf16 | Zen 3, AVX2 fp32 |
|---|--:|--:|--:|
| Model S | 48%, 40% | 41%, 35% | 63%, 49% |
| Model M | 62%, 51% | 54%, 45% | 77%, 59% |
| Odd sizes (203 tokens, heads of 42) | 42%, 30% | 34%, 26% | 59%, 45% |

On one Zen 5 vCPU of a busy machine, the same products ran at these rates. Each is the fastest of three or four runs, and a run
beside a busy hyperthread can take twice as long. The peaks were 394 and 758 GOP/s.

| GOP/s, packing included | bf16 | int8 |
|---|--:|--:|
| Model S | 308-336 | 319-500 |
| Model M | 338-359 | 496-597 |
| Odd sizes | 311-349 | 406-520 |

Where a TP group packs both operands once, as in the 2B model, int8 reaches 67 to 81% of its peak. Its scales limit it to 94%.
On 16 idle Zen 3 cores with AVX2, that model's large products run at 100 to 135 GOP/s a core in int8, where bf16 gets 65 to 100.

A product with one row, as in generation, reads its weights at 19 to 27 GB/s in fp32. Summing an
array on that core reads 24 to 30.

The tree costs little until leaves are very short. A weight gradient of 768 by 256 in fp32 ran at
101 GFLOP/s with 64 rows in each leaf, at 95 with 8, and at 45 with 1.

## 2B parameters on one machine

`python -m benchmarks.large FOLDER` trains the 2.02B model of `benchmarks/target.toml` in bf16 on
two sequences of 2,048 tokens. It kills the run halfway through its second checkpoint, and resumes
from the first in another layout. One run on 16 Zen 5 vCPUs with 125 GiB, with fault tests on the other cores:

| | Before the kill | After it |
|---|--:|--:|
| Layout | 16 ranks: TP 16 | 8 ranks: TP 4 x 2, 2 threads |
| Step 3 | 18.7 s, beside a save | 21.9 s, equal digest |
| Step 4 | 18.0 s | 16.9 s, equal digest |
| Peak memory (PSS) | 41.7 GiB | 47.8 GiB |
| `plan`'s estimate | 40.6 GiB | 47.0 GiB |

Saving the 22.6 GiB checkpoint beside training took 12.4 s, 90% of the disk's rate for direct writes.
Starting, loading and checking it took 17.7 s, 60% of the rate for direct reads. A run on Zen 4 reached 73% and 76%,
and its steps 1 and 2 were also compared with the single-process reference, and were equal.

## How well each arithmetic learns

Each run used samebits on real text, at the learning rate that was best for bf16. The loss is that of the export, in transformers and in
float32, on 131,072 held-out tokens. The text is from Debian's packages, which `benchmarks/learning/corpus.py` names.

```sh
python -m benchmarks.learning.corpus data
python -m benchmarks.learning.runs scratch data results --precision int8 --gradients bf16
python -m benchmarks.learning.report data results learning.svg
```

| Task | Precision, gradients | Held-out loss, seeds 0 to 2 | Against bf16 | Spikes |
|---|---|---|---|--:|
| A Llama of 20M from scratch: 100M tokens, vocabulary of 49,152 | bf16, fp32 | 2.1634, 2.1728, 2.1621 | | 6 |
| | int8, fp32 | 2.1712, 2.1642, 2.1754 | 0.19% higher | 8 |
| | int8, bf16 | 2.1564, 2.1738, 2.1652 | 0.04% lower | 4 |
| SmolLM2-135M, continued from 3.0066 on 0.8M tokens | bf16, fp32 | 2.7390, 2.7365, 2.7356 | | 1 |
| | bf16, bf16 | 2.7391, 2.7367, 2.7358 | 99.9% of its drop | 1 |
| | int8, fp32 | 2.7399, 2.7376, 2.7365 | 99.6% | 1 |
| | int8, bf16 | 2.7397, 2.7378, 2.7366 | 99.6% | 1 |
| distilgpt2, continued from 3.7969 on 1.2M tokens | bf16, fp32 | 3.0875, 3.0882, 3.0867 | | 0 |
| | int8, fp32 | 3.0879, 3.0878, 3.0871 | 100.0% | 0 |
| | int8, bf16 | 3.0882, 3.0881, 3.0872 | 99.9% | 0 |

A spike is a step whose loss is a fifth above the median of the 20 before it, or whose gradient norm is twice theirs. The column adds up the three seeds.
From scratch, bf16's own seeds differ by 0.5%, so a smaller gap can't be seen. No larger model was compared.

![Training losses, and their differences from bf16's](../docs/learning.svg)

## A 2B model on 16 hosts

`benchmarks/target.toml` at batch 30, on 16 Zen 5 machines of 8 vCPUs and 31 GiB, with MinIO over four more. Each link was a tunnel of about 2.4 Gbit/s at best,
which ran on the host's own vCPUs. Run this on every host:

```sh
python -m benchmarks.network.target --run s3://runs/a --interface eth0 --set checkpoint.seconds=1e6 \
    --set train.precision=int8 --set train.gradients=bf16
```

To time a recovery too, give `--min-hosts 15 --set checkpoint.every=3`, and `--die` on one host, which is then killed as the first save commits.

These are one run of each job, with spot checks on. Bytes and memory are the median host's, and then the largest. Every digest of steps 1 to 4 equalled
earlier runs' on other machines, and in bf16 release 0.1.0's.

| | First step, s | Later steps, s | Bytes sent a parameter | GiB a host |
|---|--:|---|--:|--:|
| bf16 | 55 | 46.5, 42.9, 40.2 | 3.5, 4.9 | 23.7, 24.3 |
| int8, with bf16 gradients | 44 | 27.4, 25.1 | 2.0, 2.3 | 20.1, 21.6 |
| the same, beside a save of 34 s | | 30.7 | | |
| the same, on the 15 hosts left | 39 | 27.8, 28.1 | 2.0, 2.5 | 20.9, 22.2 |

From the kill until every rank had loaded took 16 s, and the first ranks began their step after 12. Of the checkpoint, 12.6 GiB came from hosts' own copies,
8.6 from other hosts and 1.4 from the store. A host that goes silent instead of dying adds `cluster.timeout`, 15 s. The redone step had its first digest.

Release 0.1.0 wasn't run on these machines. On others of the same kind, its best run took 69 s a step in bf16, with 5.5 bytes a parameter and 27 GiB.
That is 1.6 and 2.6 times the steps above, but such machines differ: [the journal](the-2b-model-on-real-hosts.md#alternated-with-010) has alternated runs of slightly older code.

That older code also made these single runs, in int8 with bf16 gradients. It took 33 s a step at batch 30.

| | |
|---|---|
| Against PyTorch, at batch 32 | 31.5 s a step against 109 s. PyTorch ran compiled FSDP2 in bf16, with prefetching and its collectives written as all-to-alls: the best of six set-ups. Ours in bf16 wasn't run on those machines |
| Four rows a host | 58 s a step, which is 76% of what the hosts' solo rates add up to |
| Three rows a host, saving every second step | 44 to 56 s a step |
| With Muon, at batch 30 | 49 to 55 s a step, of which the update took 9 s |

### On 64 hosts

Sixty-four machines of 4 vCPUs and 15.7 GiB ran the same model on 1,024 ranks, at batch 60. A step took 58 to 74 s, and a save about 50 s. One host was destroyed
during a save, and the other 63 redid five steps with equal digests. A host used 14 GiB, and 15 after a recovery. After step 13 a rank was killed, probably for lack of memory,
and the run was ended there. This too was the older code. Such a host now takes [11.3 to 12.8 GiB](counting-all-memory.md) when it is imitated on one machine, but the run wasn't repeated.

## Training across machines

These ran on Zen 5 machines of two vCPUs each, with MinIO on another. The model is `benchmarks/network/deep.toml`
(10M parameters), with 16 rows a host, in fp32 unless stated. Every timed step had the reference's digest.

- A vCPU's speed differed by up to a factor of two between machines, and changed from step to step.
- The links were tunnels of about 1.4 Gbit/s each way, with 60,000-byte packets and a round trip of 1 to 3 ms.
  A tunnel runs on the host's own vCPUs, so most timed jobs used only one.
- Runs were short: 12 steps unless stated, of which the first two aren't timed.

Run the first command on every host, and then the second on any machine:

```sh
python -m benchmarks.network.host benchmarks/network/deep.toml --run s3://runs/a --interface eth0 \
    --ranks 1 --min-hosts 8 --until 14 \
    --set train.batch=128 --set layout.threads=1 --set checkpoint.seconds=9999
python -m benchmarks.network.report benchmarks/network/deep.toml --run s3://runs/a \
    --reference runs/reference --set train.batch=128
```

| In `benchmarks.network` | Does |
|---|---|
| `report` | checks every digest; prints step times, compute, and the parts of each recovery |
| `peer` | runs PyTorch, on every host |
| `control` | reads one-host runs that ran at the same time |
| `namespaces` | caps links and slows a host on one machine, as root |
| `preemptions` | checks [`plan`'s cost of a preemption](#the-accuracy-of-plan), on one machine |

### Against PyTorch DDP

PyTorch ran compiled, with DDP over Gloo, on the same machines and in turn with samebits. The table has its step time over
ours, from the medians of two or three runs each.

| vCPUs used | Precision | 2 hosts | 8 | 16 |
|--:|---|--:|--:|--:|
| 2 | fp32 | 1.16x | 1.23x | 1.32x |
| 2 | bf16 | 1.28x | 1.86x | 1.56x |
| 1 | fp32 | 1.12x | 1.48x | 1.55x |
| 1 | bf16 | 1.63x | 2.23x | 2.35x |

PyTorch gained little from bf16 here, and its all-reduce was not tuned for these links, so the rows with two vCPUs are
the safer comparison. There it had two ranks a host, the best of three set-ups on 8 and 16 hosts. On 2 hosts the
other set-ups were up to a fifth faster in single short runs.

### Weak scaling

For each size, the same 64 machines were divided into jobs of 24 steps that ran at once. The control is the slowest of as many
one-host jobs, which is what a trainer with an even batch split and a free network would get on these uneven cores.

| Hosts | 2 | 8 | 16 | 32 | 64 |
|---|--:|--:|--:|--:|--:|
| Mean step, s | 1.85 | 2.27 | 2.46 | 2.65 | 2.98 |
| Speed of a host, against 2 hosts | 100% | 82% | 75% | 70% | 62% |
| The same for the control | 100% | 84% | 72% | 62% | 53% |

The control itself varies: half an hour earlier it kept 64% on 64 hosts.

### A slow host, and a lost one

```sh
python -m benchmarks.uneven --reference runs/narrow --steps 17
```

This version, on eight hosts of one core each over loopback. The model has the 2B model's 26 layers at a tenth of its width, with three rows a host, in bf16.
The hosts take turns on eight Zen 5 vCPUs, so that all are equally fast. A busy loop then shares one host's core, and later that host is killed.
The ideal is the first phase's step, scaled by the capacity that is left. Each figure is the mean of a phase's second half, in three runs of 16 or 17 steps a phase.
The command checks every digest against the reference.

| | Step over the ideal | Step over the mean host's compute | GiB |
|---|---|---|---|
| all well (1.3 to 1.5 s) | | 1.12, 1.12, 1.12 | 4.5 to 4.6 |
| one at half speed | 1.13, 1.23, 1.19 | 1.20, 1.26, 1.17 | 4.7 to 4.8 |
| one lost | 0.81, 1.08, 1.04 | 1.09, 1.11, 1.13 | 4.6 to 4.8 |

The machine's other cores were busy, and its speed drifted between phases, which is how a step beat the ideal. The middle column doesn't depend on that drift.
Until [work had moved](../docs/reference/layout.md#slow-hosts), four steps with the slow host took 1.6 to 1.9 times the ideal. A slow host keeps its part of the
update and of the traffic, which weigh far more in this model than in the 2B one.

### Overlap of communication and compute

Communication overlaps compute best when every host has the same number of rows, in one micro-batch. Links were capped at
280 to 420 Mbit/s. Both ratios are to the slowest host's forward and backward passes in the same step.

| Batch split | Hosts | Runs | Transfer / compute | Step / compute |
|---|--:|--:|--:|--:|
| even | 2 to 64 | 11 | 36 to 55% | 1.02 to 1.07 |
| even | 2 to 64 | 10 | 60 to 72% | 1.05 to 1.10 |
| even | 16 | 1 | 104% | 1.26 |
| even, bf16 | 2 to 32 | 5 | 42 to 82% | 1.04 to 1.05 |
| even, model S, whose embedding and output layer are 38% of its weights | 4 | 3 | 54 to 68% | 1.09 to 1.14 |
| four micro-batches | 4 | 3 | 47 to 65% | 1.20 to 1.39 |
| uneven | 4 to 64 | 4 | 46 to 83% | 1.15 to 1.44 |

Two things flatter these ratios. Compute itself took 10 to 25% longer than in jobs that never communicated. And on 32 and 64 hosts the
slowest took twice as long as the average; on [more even machines](send-window.md#on-more-even-machines), 64 hosts came to 1.15 and 1.16.

With an even split, the busiest host sent within 5% of the least that ZeRO needs, TCP's headers included. With an uneven one it sent up to 47% more.

## Recovery

`python -m benchmarks.recovery --repeats 3 --minutes 1` trains `examples/tiny.toml` on 8 hosts of 2 ranks, with the default
time-out of 15 s. The hosts talk TCP over loopback, on a machine of 8 Zen 5 vCPUs. All 5,114 steps, and
326 redone ones, equalled the reference.

Times run from the fault until any step is committed, and until the run is past where it had been.

| Fault | A step, s | A new step, s |
|---|--:|--:|
| a rank killed | 0.29 (0.27 to 0.31) | 1.30 (1.06 to 1.51) |
| a host killed | 0.32 (0.29 to 0.34) | 1.51 (0.60 to 1.54) |
| the leader killed | 0.34 (0.30 to 0.35) | 0.85 (0.34 to 1.30) |
| a rank silent | 15.3 (15.3 to 15.4) | 16.1 (15.9 to 16.3) |
| a host silent | 16.0 (15.9 to 16.3) | 16.8 (16.5 to 18.0) |
| the leader silent | 16.2 (15.3 to 16.3) | 16.7 (16.3 to 17.1) |

One kill a minute costs less than the machine's drift: a minute with a kill ran 5% faster than one without.
For a large model, see [the 2B model](#a-2b-model-on-16-hosts).

### On separate machines

Sixty-four of the [two-vCPU machines](#training-across-machines) trained `examples/demo.toml` (3M parameters) on 16 ranks each, at TP 16, for 366 steps
and 7 redone ones. All equalled the reference. The median step took 0.63 s, and a save came every 3 to 4 s.

| Fault | Until noticed, s | Start and load, s | Steps up to a new one, s | Redone | In all, s |
|---|--:|--:|--:|--:|--:|
| a host loses power | 0.9 | 1.6 | 2.8 | 0 | 5.3 |
| all that one host sends is lost for 28 s | 15.4 | 1.8 | 2.6 | 0 | 19.8 |
| the leader is paused for 30 s | 16.4 | 2.4 | 4.8 | 2 | 23.6 |
| a host is destroyed | 15.5 | 1.8 | 6.9 | 5 | 24.2 |
| a host joins, three times | 0.6 to 0.7 | 1.5 to 1.7 | 2.0 to 2.9 | 0 | 4.3 to 5.3 |

Power was also cut at most about a second after a save was reported, on disks that drop unsynced writes: six times under a directory
store, and six under MinIO on one drive. No reported save was lost, and `verify` passed. MinIO on several drives wasn't tried.

### Random faults

`python -m benchmarks.soak --seed 7` runs for 30 minutes, on 2 to 6 hosts of 1 to 4 ranks, with a time-out of
3 s. Faults come at random and don't wait for recovery, and spot checks are on. On 8 Zen 5 vCPUs, which tests also used:

| | |
|---|--:|
| kills: of a rank, a fork server, an agent, a launcher, a host, the leader, everything | 183 |
| pauses, shorter and longer than the time-out | 205 |
| SIGTERM and Ctrl-C | 61 |
| joins | 91 |
| generations | 376 |
| steps equal to the reference | all 48,959, and all 4,405 redone |
| longest wait for a new checkpoint once faults let up | 8.8 s |

## 1,024 ranks on one machine

`python -m benchmarks.scale faults` trains 3.3M parameters for 300 steps on 64 hosts of 16 ranks, over loopback. It shows that the protocol
holds at this size, and nothing about a real network's speed. It fails on any digest that differs from the reference's, and on any
restart that no fault caused. Times are seconds until a step is committed, from one run each on 32 Zen 5 vCPUs. Random faults ran beside
the first two minutes at TP 16.

| | TP 16 | TP 4 | TP 1 |
|---|--:|--:|--:|
| cold start | 8.9 | 4.6 | 3.6 |
| a host killed in a save | 6.5 | 4.9 | 4.4 |
| the same, until a new step | 24.0 | 14.0 | 11.4 |
| a rank paused | 22.1 | 20.6 | 19.5 |
| a host leaves | 7.6 | 5.6 | 4.3 |
| a host joins, each time | 10.9, 11.2 | 7.6, 8.0 | 6.6, 6.2 |
| median step | 0.71 | 0.40 | 0.31 |
| memory of all processes (PSS), GB | 19.7 | 17.5 | 16.0 |
| generations that no fault caused | 0 | 0 | 0 |
| steps redone | 19 | 19 | 19 |
| steps equal to the reference, redone ones too | all | all | all |

This version took turns with release 0.1.0 at TP 4, for 100 steps, three times on 32 idle vCPUs. Its median steps were 0.45 to 0.49 s against 0.46 to 0.49,
its recoveries were as long, and it took 17.9 GB against 18.6. All digests equalled the reference.

A save came every 20 steps, and the paused rank's time includes the 15 s time-out. With `refusal` in place of `faults`, one host has
another seed: all 64 exited with code 2 and named `train.seed`, 1.9 s after the first was started.

With `growth`, it measures the same model with one TP group a host. These are medians of three runs on 32 idle Zen 3 vCPUs.
Connections follow the number of hosts, and a rank has up to two sockets for each peer.

| Hosts x ranks | Cold start, s | Step, s | Leader's sockets | Leader's CPU, ms a second | Busiest rank's peers | Its sockets | Its frames a step |
|---|--:|--:|--:|--:|--:|--:|--:|
| 16 x 4 | 0.7 | 0.08 | 30 | 64 | 15 | 30 | 93 |
| 16 x 16 | 1.6 | 0.18 | 30 | 52 | 15 | 30 | 61 |
| 64 x 4 | 2.6 | 0.43 | 126 | 104 | 63 | 126 | 241 |
| 64 x 16 | 5.7 | 0.77 | 126 | 77 | 63 | 89 | 176 |
| 256 x 1 | 4.1 | 0.82 | 510 | 303 | 255 | 509 | 887 |
| 256 x 4 | 8.3 | 1.53 | 510 | 298 | 255 | 357 | 664 |

### Small jobs against release 0.1.0

A rank has more fixed work in each step than in 0.1.0, which shows when that step takes it only 20 ms. These are mean seconds a step, without saves, from
[rank_cpu.py](experiments/rank_cpu.py), in three alternated runs on 32 idle Zen 3 vCPUs. The digests were equal.

| Job | Hosts x ranks | 0.1.0 | This version |
|---|---|---|---|
| S in bf16 | 8 x 1 | 0.60 (disturbed), 0.48, 0.48 | 0.49, 0.47, 0.46 |
| S in bf16 | 8 x 4 | 0.36, 0.35, 0.37 | 0.38, 0.38, 0.36 |
| M in bf16, at batch 8 | 4 x 2 | 2.63 (disturbed), 2.29, 2.28 | 2.25, 2.15, 2.18 |
| M in bf16, at batch 4 | 4 x 8 | 1.69, 1.71, 1.66 | 1.38, 1.29, 1.23 |
| the 3.3M model at TP 16 | 64 x 16 | 0.76, 0.70, 0.69 | 0.79, 0.73, 0.74 |
| the same, without spot checks | 64 x 16 | | 0.77, 0.74, 0.75 |

## Drift without a fixed order

![Weights that differ from one process, by step](../docs/drift.svg)

`python -m benchmarks.drift docs/drift.svg` trains `examples/tiny.toml` with one sum changed: the
replicas' gradients are added in rank order. After 300 steps 95.7% of the weights differ from one
process's, by up to 0.11 to 0.28. On 4, 16 and 64 real ranks, samebits differs in none.

## Generation

SmolLM2-135M against transformers 5.27, with the allocator and MKL tunings of the training benchmark. Compiled, it also has a static cache.

`python -m benchmarks.generate --tokens 32 --cores 8 --precision P --compile` gives tokens/s for one prompt. These ran on 8 Zen 5 vCPUs, with tests on 16 others.
Against our int8, transformers runs in bf16, and only the bf16 row was run with `--compile`.

| Precision | samebits | transformers | Ratio | Compiled | Ratio to compiled | First token, s |
|---|--:|--:|--:|--:|--:|--:|
| `fp32` | 88 (82-97) | 25 (23-25) | 3.6 | | | 1.9 / 0.6 |
| `bf16` | 138 (125-150) | 30 (28-36) | 4.7 | 40 (35-42) | 3.5 | 2.1 / 0.4 |
| `int8` | 153 (149-159) | 40 (28-43) | 3.8 | | | 2.1 / 0.4 |

The two rows of transformers in bf16 differ only by noise, and int8's gain over our bf16 is no larger than that. Release 0.1.0 had the same rate in bf16, but its first token came sooner, after 1.4 s. Most of the gap is probably the hub look-up that pins the model's commit, which took 0.5 s in one profile.

The next table is of release 0.1.0, on Zen 4 with other work on the other cores. With `--cores 4` and `--batch`, `--prompt`, `--skewed` or `--sample`,
the command gave these medians of three runs, as samebits / uncompiled transformers:

| Prompts | Precision | Tokens/s | First token, s | Last token, s |
|---|---|--:|--:|--:|
| 1 of 32 tokens | `fp32` | 70 / 19 | 0.99 / 0.48 | 1.5 / 2.0 |
| | `bf16` | 92 / 31 | 0.97 / 0.42 | 1.3 / 1.4 |
| 1 of 2,000 | `fp32` | 34 / 19 | 2.9 / 2.9 | 3.8 / 4.5 |
| | `bf16` | 61 / 30 | 1.7 / 1.4 | 2.3 / 2.5 |
| 64 of 32 | `fp32` | 937 / 487 | 1.9 / 2.0 | 4.0 / 5.9 |
| | `bf16` | 1,534 / 769 | 1.5 / 1.5 | 2.8 / 3.9 |
| 16 of unequal length, up to 512, sampled with top-p | `fp32` | 237 / 113 | 2.5 / 6.6 | 4.7 / 11.0 |
| | `bf16` | 311 / 204 | 1.6 / 3.9 | 3.2 / 6.5 |

The times count from the start of loading the model, and ours include importing the hub's client and loading
the tokenizer. They leave out the first imports, which on the Zen 5 took 0.5 to 0.8 s for samebits and 4 to 6 s for transformers. Without those, a short
prompt's first token comes later than with transformers, because each call starts its ranks anew (0.4 s or more).

## Other commands

`python -m benchmarks.files --cores 4` times single runs on SmolLM2-135M, on the same Zen 4 machine and from the page cache, in seconds:

| Task | Command | From Python | PyTorch or transformers, from launch | Without its imports |
|---|--:|--:|--:|--:|
| `prepare`, 49 MB of JSON Lines, as bytes | 0.4 | | | |
| the same with SmolLM2's tokenizer | 3.8 | | 9.4 | 5.3 |
| fingerprint 4 GiB in 128 files, and again at a restart | | 1.1, 0.008 | | |
| import the weights on one rank, and a sixteenth of them | | 0.37, 0.04 | 5.1 | 0.6 |
| `export` from a checkpoint | 2.1 | 1.9 | 4.6 | 0.5 |
| `eval` of 2 x 512 tokens in `fp32`, and `bf16` | 1.6, 1.4 | | 5.6, 4.8 | |
| `eval` of 32 x 512 | 12.3, 6.7 | | 19.1, 13.7 | |
| `verify` of one checkpoint, 1.6 GB | 1.0 | 0.7 | | |
| `report --checkpoints` | 1.0 | 0.7 | | |
| `replay` of 2 steps that `train` took 9.7 s for | 9.1 | 7.1 | | |

Without the imports, `export` is slower than `torch.distributed.checkpoint` with `save_pretrained`. A
block's checksum covers its moments too, so it reads three times the bytes, and it syncs its output.
On the run of `examples/tiny.toml`, `export`, `eval`, `verify` and `report` each take about 0.3 s from launch.

These are single runs, with start-up, on 32 Zen 4 vCPUs under other load. The run is model M, with checkpoints of 1.5 GB in the page cache.

| Command | Seconds | Peak memory |
|---|--:|--:|
| `status` | 0.25 | 34 MB |
| `verify` | 0.95 | 300 MB |
| `fork` | 1.7 | 300 MB |
| `diff`, with tensors | 2.6 | 910 MB |

### A long log in a bucket

`python -m benchmarks.long_log FOLDER` makes up a log of 100,000 steps in as many entries, with 400 generations of 64 hosts, and serves it from a stand-in for S3 that
takes 20 ms for each request. The data is a local file of 1 GiB, and a batch has 180 rows of 2,048 tokens. These are three runs from launch, on 32 Zen 4 vCPUs under heavy other load:

| Command | Seconds | Without cached bytecode |
|---|--:|--:|
| `status` | 1.1 to 1.3 | 1.3 to 1.7 |
| `log --last 20` | 0.9 to 1.0 | 1.1 to 1.4 |
| `log` | 6.3 to 8.3 | 7.1 to 7.8 |
| `rows`, of the last step | 1.0 to 1.1 | 1.7 to 2.0 |
| `rows`, of step 500 | 1.5 to 1.6 | 2.3 to 2.8 |

`log` reads [packs](../docs/reference/formats.md#files), which a job writes after its saves. Without them, as for a run that only an earlier release has trained, it took 37 s. `report` reads every entry itself, and took 40 s.

## Checkpoints

`python benchmarks/storage.py FOLDER` saves 2 GiB from one process, with `fsync`, and loads it from a cold cache,
with checksums. It alternates with plain direct I/O, and takes the best rate of that as the disk's. On a virtual disk and 32 Zen 4 vCPUs:

| | MB/s | Against plain direct I/O |
|---|--:|--:|
| Save | 2,156 (1,881 to 2,191) | 107% |
| Load | 4,798 (4,793 to 5,008) | 133% |

Over 100% means that plain direct I/O doesn't reach this disk's limit. With 100,000 entries in the log, appending one took
1.2 ms, opening the log 1.8 ms, and listing every step 3.7 s.

A save stalls training at most for a copy of a host's state. For the 2B model on 64 hosts that is 360 MiB, which 16 ranks copied in
13 to 15 ms in a probe on Zen 4.

## The accuracy of `plan`

Given the hosts' solo rates and link, `plan` says 56.5 s for [the 2B model at four rows a host](#a-2b-model-on-16-hosts), which took 58.4 s. It says 22.4 GiB, and a host took 25.1.

In release 0.1.0, given each run's compute rate, [`plan`](../docs/guides/sizing.md)'s step time was at most 6% short of the [runs on capped links](#overlap-of-communication-and-compute)
with an even batch split, and up to a quarter short with an uneven one. Its memory estimate is [above](#2b-parameters-on-one-machine).

`python -m benchmarks.network.preemptions` silences a host, waits for recovery and adds a new one, eight times. It trained `deep.toml`
on a batch of 4 rows of 128 tokens, as two hosts on one two-vCPU Zen 5 machine. The formula has not been checked on a large job.

| Time-out | Saves | A preemption cost | `plan` says |
|--:|---|--:|--:|
| 15 s | by the default rule | 17.1 s | 19.7 s |
| 5 s | every 20 s | 19.0 s | 19.2 s |
