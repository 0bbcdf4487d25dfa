# Choosing a layout, and sharing work with a slow host

**Decision:** a small cost model ranks every TP degree, micro-batch size and recomputation setting,
and the best that fits in memory wins. It is a pure function, so a resize needs no trial runs.

## What the model was fitted to

Milliseconds a step and all ranks' PSS in MiB: 16 ranks on an otherwise idle 32-vCPU AMD EPYC
machine, bf16, with `experiments/step_phases.py`. S shows two runs and M one. These came before TP
groups [shared their activations](tp-inside-a-host.md).

| TP | Micro-batch | S, ms | S, MiB | M, ms | M, MiB |
|--:|--:|--:|--:|--:|--:|
| 1 | 1 | 694, 734 | 1,265 | 13,198 | 13,524 |
| 1 | 2 | 698, 618 | 1,330 | 11,823 | 14,005 |
| 1 | 4 | 721, 688 | 1,950 | | |
| 2 | 2 | 755, 656 | 1,066 | 13,338 | 11,458 |
| 2 | 4 | 754, 747 | 1,310 | 12,134 | 15,155 |
| 4 | 4 | 842, 894 | 1,055 | 12,600 | 11,858 |
| 8 | 8 | 1,115, 1,102 | 1,260 | | |

- **TP costs more in a narrow model:** about 25% at TP 4 for S (256 wide), and 7% for M (768). So the
  model charges for each TP rank in columns, over the width. TP wins when replicas don't divide the
  batch, or memory is short.
- **A pass costs little.** The first guess, 4 ns a weight, was three times too high, and gave S a
  micro-batch of 4: no faster than 2, and half as much memory again.
- **A smaller micro-batch doesn't always save memory.** A second pass needs a whole gradient for each
  replica, where one pass needs only the ring.
- **Ties.** Giving every tie within 3% to the leanest layout picked TP 4 for M, and then, once TP was
  charged more, a second pass that saved almost nothing. Now 1% of speed is traded for 10% of memory.
  TP also pays a flat 6%: with other work on the same cores, TP 2 took 1.2 to 1.8 times as long as
  TP 1, since a group waits for its slowest member in every layer.
- **Not between hosts.** There the same trade gave S four passes, and with the link capped so that
  transfer took 70% as long as compute, a step took 1.59 times its uncapped time, against 1.21 with
  one pass (a probe: two hosts in network namespaces). The link's speed is unknown when the layout is
  chosen, so several hosts now get the largest micro-batch that fits.
- Left alone, the model dropped a one-rank host to use TP 2 on the other two. A job now starts on all
  the ranks it was given if it can, and a resize leaves out a whole host only as a last resort.

The memory estimate adds up the real buffer sizes. Its one guess is each process's own memory: 8 MiB
was 12 to 17% short on S, so a rank that computes is now charged 14.

## The second fit

Shared activations made TP much cheaper, above all in wide models. Best steps in ms, from probes in
bf16 on 16 Zen 4 vCPUs:

| | Width | TP 1 | TP 2 | TP 4 | TP 8 | TP 16 |
|---|--:|--:|--:|--:|--:|--:|
| S | 256 | 189 | | 218 | 222 | |
| M | 768 | 3,385 | 3,545 | 3,576 to 3,693 | | |
| GPT-2 | 768 | 1,501 | 1,510 | 1,546 | | |
| 1B cut to 6 layers, one sequence of 256 a rank | 2,048 | 3,058 | 2,951 | 2,682 | 2,901 | 2,955 |

A flat cost for lockstep and one for columns couldn't fit both ends. One term does, roughly: each
doubling of the group costs 1.4 over the root of the width. The model had also ignored the
precision, and the cost of merging replicas' gradients, which together are why the 1B model was
given TP 1 and ran slower than PyTorch. With 256 tokens a rank, its weight gradients ran at a third
of the speed of the other products, because sixteen replicas each wrote a whole one to memory.
The term was [fitted again](activation-memory.md) once ranks stole work.

## The smallest within 3%

Trading 1% of speed for 10% of memory still spent a gigabyte on 2%. The rule is plain again: the smallest layout that the model puts within 3% of the fastest.
By the estimate, that takes M from 10.8 to 10.1 GiB and a GPT-2 of width 1,024 from 8.6 to 7.7. It leaves S, the GPT-2 of width 768 and the 1B model as they were.

We had hoped that the model overcharged a second pass, which is where the memory is. It doesn't by much. [Layouts in turn](experiments/layouts_in_turn.py),
in bf16 on 16 vCPUs of an idle Zen 3 machine, one run of 9 rounds for GPT-2 and 30 for S:

| Job | TP, micro-batch | Time over the default's | The model says | GiB, estimated |
|---|---|--:|--:|--:|
| GPT-2 | 2, 4: the default | 1 | 1 | 5.9 |
| | 1, 2 | 0.99 | 0.99 | 7.0 |
| | 4, 8 | 1.01 | 1.03 | 5.2 |
| | 2, 2, in waves | 1.04 | 1.08 | 4.9 |
| | 4, 4, in waves | 1.05 | 1.06 | 4.2 |
| | 4, 2, in waves | 1.08 | 1.13 | 4.0 |
| S | 1, 2: the default | 1 | 1 | 1.5 |
| | 1, 4 | 0.94 | 0.98 | 1.8 |
| | 1, 1 | 1.11 | 1.04 | 1.5 |
| | 2, 4 | 1.02 | 1.11 | 1.4 |

PyTorch takes 3.7 GiB for that GPT-2, so **matching it costs at least 8%, and the default doesn't.** The constants stay: that processor's arithmetic is 2.4 times
slower than Zen 5's, which makes every overhead look smaller. Runs of M and of two 1B shapes ran out of time there.

## On Zen 5, against PyTorch

GiB in bf16 on 16 cores. The totals were measured on an idle machine, in three runs, and the parts are the cost model's, whose sum is within 1% of those.

| | Default layout then | Ours | PyTorch | Activations | State | Gradients | Weights | Processes and a save |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| S | TP 1, 2 rows | 1.3 | 5.5 | | | | | |
| GPT-2 | TP 2, 4 rows | 6.8 | 3.8 | 3.0 | 1.2 | 1.5 | 0.2 | 0.8 |
| M | TP 2, 4 rows | 10.7 | 4.8 | 6.8 | 1.8 | 1.1 | 0.2 | 0.8 |
| 1B | TP 16, 8 rows | 23.3 | 21.8 | 3.8 | 12.3 | 3.9 | 2.0 | 1.2 |
| six layers of 2B | TP 16, 1 row | 12.5 | 10.6 | 1.8 | 6.6 | 2.0 | 1.1 | 1.0 |

The arenas of GPT-2, M and 1B have no holes: each is within 1 MiB of what is live at its fullest moment. GPT-2 and M hold the whole batch at once, where PyTorch holds a half and a quarter of it.
The two large models already have their smallest layout that doesn't recompute.

Layouts in turn, on 16 vCPUs that other work shared, with a load of up to 50 on 32. That probably overstates the cost of short passes, whose ranks wait for each other more often.

| Job | TP, micro-batch | Time over the first's: bf16 | int8 | The model said, in bf16 | GiB, estimated |
|---|---|--:|--:|--:|--:|
| GPT-2, 16 rounds | 2, 4 | 1 | 1 | 1 | 6.8 |
| | 1, 2 | 1.02 | 1.01 | 0.99 | 7.8 |
| | **4, 8** | 0.97 | 0.97 | 1.03 | 5.7 |
| | 2, 2, in waves | 1.10 | 1.11 | 1.08 | 5.5 |
| | 4, 4, in waves | 1.24 | 1.13 | 1.06 | 5.0 |
| | 4, 2, in waves | 1.49 | 1.23 | 1.13 | 4.5 |
| M, 10 or 14 rounds | **2, 4** | 1 | | 1 | 10.8 |
| | 1, 2 | 1.00 | | 0.97 | 12.0 |
| | 4, 8 | 1.00 | | 1.04 | 10.1 |
| | 1, 1, in waves | 1.14 | | 1.05 | 8.7 |
| | 2, 2, in waves | 1.20 | | 1.04 | 8.1 |
| | 4, 4, in waves | 1.11 | | 1.05 | 7.4 |
| | 4, 2, in waves | 1.23 | | 1.09 | 6.1 |

No second pass came within 3%, here or on Zen 3. But TP 4 was overcharged on both, so a doubling of the group now costs 32 over the width, not 36. That gives GPT-2 TP 4 in bf16, as it had in int8.
In four alternated pairs of `samebits train` on the same busy cores, it took 5.8 GiB for 6.8, at 1.09, 1.10, 1.21 and 0.97 times the speed.
We went no lower. M would save only 6% at TP 4, and [once lost 18% of its speed there](activation-memory.md#why-smaller-models-take-more-than-pytorch).

**PyTorch's memory is still missed on all but S.**

## A slow host

Each rank times its passes without its waits for weights or ring space. The slowest time a leaf on
each host rides on the vote, so all ranks compute the same new shares and need no further message.
A host must stand out by 25% in four steps running, and the new shares must promise 10%, because they
usually ship more subtrees. They must also fit in the stack levels that the layout set aside.

S with 32 sequences of 128 on four one-rank hosts, one sharing its core with a busy loop (a probe on
a shared machine): shares went from 8, 8, 8, 8 to 10, 10, 8, 4 after four steps, and a step from
0.52 s to 0.35 s.
