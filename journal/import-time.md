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
