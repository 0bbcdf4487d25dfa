# From an import to its first step

The goal at 135M parameters is 10 s. **It is missed: 39 s became 31.** These are single runs of SmolLM2-135M, with 8 rows of 128 tokens, on four Zen 4 cores
of a machine with a load of 70 to 100 on 32. Both gave the same digest. Earlier that hour the old code took 57 s, with no compiled bytecode.

| Seconds | Before | Now |
|---|--:|--:|
| `from_torch` and `Job`, with two exports | 11.0 | 11.2 |
| the check, two more exports, and the weights' copy | 21.1 | 14.2 |
| starting the ranks, and step 1 | 6.7 | 6.0 |

## What changed

The third export checks the job's own batch, and the fourth a far larger one, for amendments. Each takes about 4 s, and only passes or fails. So forks make them,
beside the comparison with PyTorch. A fork's pass is taken. If it fails or is late, the caller exports by itself, which gives the refusal its message. An export of under
a second isn't worth a fork.

At first the search for parameters of zeros went from 0.3 to 3.6 s, and took most of the gain. I take it that OpenMP's threads waited for the forks' cores, once for
each parameter. It now looks at 64 values first, and takes 0.01 s. Two small savings in `is_installed` and `Snapshot` were not timed by themselves.

## What is left

| Part | Seconds | Why it stays |
|---|--:|---|
| the first two exports | 7.7 | Both graphs are read afterwards, with their fake tensors, so a fork would have to send them back. I didn't try that. |
| PyTorch's six passes | 6.5 | Each checks something else. The search for kept values could share one with the search for counters. |
| our pass in float32 | 3.1 | |

Exporting one layer of each kind might reach the goal, but it would guess that the others are alike.

## A second profile

**The goal is still missed, and the whole is no faster than the noise shows.** Two alternated runs on four busy Zen 4 vCPUs took 34.8 and 36.0 s before, and 37.0 and 32.2 now, with one digest.
Importing transformers and loading the module take another 6 s first.

| Part | Seconds now |
|---|--:|
| importing samebits, and `from_torch` | 1.8 |
| `Job`, with two exports | 8.1-8.6 |
| the comparison with PyTorch, of which our pass is 5 | 11.6-16.2 |
| tracing at other batch sizes | 2.2 |
| hashing and storing the weights | 1.1 |
| starting the ranks, and step 1 | 6.7 |

Garbage collection is 1.9 s of those. No one part can give a factor of three.

The check for branches on tracing walked the whole stack for each operation. Without it, an export took 2.5 to 2.8 s against 3.2 to 4.0, in turns in one process. It now checks each function once.
`Job` went from 9.8 and 10.4 s to 8.6 and 8.1. But exports alone, in processes side by side, showed less: 3.1 to 3.7 s, against 3.4 to 4.4 just before the change and 2.7 to 4.0 in an earlier commit.

PyTorch's passes suffer when other work shares their cores: beside a test run on two cores, the whole took 143 s, and once on four it had not ended after 90. I suspect OpenMP's waits, but didn't prove it.
One thread for PyTorch made the comparison take 19.5 s against 11.9, so it keeps all.
