# Choosing a pipeline's shape by time

## The problem

A shape is a host's ranks, their threads and the TP degree. The planner took the first shape for which any stages fitted, and tried one replica a host last.
For the 9B model with rows of 32,768 on 64 hosts of 32 cores and 64 GiB, two replicas a host just fitted, in 22 stages with two slots or so each. `plan` gave 12,200 s a step, against 709 s with one replica.

## The options

- **Fit every shape, and simulate each.** Fitting a shape took 9 to 25 s of a core, and a leader chooses at each generation. Not built.
- **Fit another shape only if it may win.** Memory must have made the first recompute or give up slots, and rough sizes must promise a step a tenth shorter. We chose this. The tenth keeps a running job from going to and fro.

The search's own estimate ranks the two shapes as the simulation does: 25,121 against 1,647 where that has 13,685 against 847, and with rows of 16,384, 628 against 476 where it has 356 against 291.

A layout without stages that leaves hosts out is now simulated against the stages too. We don't do that where the whole model fits on all hosts:
`plan` had two stages 1% faster than none for the 2B model, and on real hosts they were 14% slower.

## Before and after

Steps are **simulated**. Choosing is in seconds of one core, from one run each on a crowded machine: at the start, and then after the loss of a host.

| Job | Hosts x cores, GiB | Layout | Step, s | Choosing before | After |
|---|---|---|--:|--:|--:|
| 9B, rows of 32,768, by `plan` | 64 x 32, 64 | one replica a host | 12,200 to 709 | | |
| 9B, rows of 16,384 | the same | one replica a host | 356 to 291 | 8.1, 4.1 | 21.1, 0.2 |
| 2B in int8, rows of 8,192 | 16 x 32, 24 | one replica a host | 55 to 42 | 6.9, 1.4 | 8.8, 2.6 |
| 9B, rows of 8,192 | 64 x 32, 64 | the same as before | 135 | 9.8, 0.4 | 9.8, 0.5 |
| 9B | 64 x 32, 64 | the same | 39 | 7.3, 0.4 | 10.9, 0.6 |
| 9B | 64 x 8, 31 | the same | 158 | 11.4, 0.2 | 13.2, 0.2 |
| `experts.toml` | 64 x 32, 64 | the same | 301 | 70, 3.6 | 85, 3.9 |
| Qwen3.5-9B | 64 x 8, 31 | the same | 532 | 18.5, 9.0 | 18.5, 8.8 |
| Qwen3.5-35B | 64 x 8, 126 | the same | 662 | 43, 9.5 | 46, 9.2 |

Every other whole config in `benchmarks/` kept its layout or its refusal, on one host of 16 cores and on 64 of 8.

**Left out:** shapes between all replicas and one, such as two where a host could have four.

## Merging the estimates

This was not done. A step's time is worked out in five places:

| Where | For |
|---|---|
| `ranking.rough_seconds` | hundreds of layouts without stages. It alone knows the costs of TP, passes and waves |
| `timing.step_seconds` | balancing, and float sums in `plan` |
| `steps.expected_step` | `plan` without stages |
| `divisions.Estimator` | thousands of cuts, as NumPy tables |
| `pipeline_steps.Simulation` | `plan` with stages, and close calls |

We would go in this order, and compare layouts after each:

1. Move the first one's overheads into a host's pace. `expected_step` would take paces and a `Traffic` in place of a `CostModel`, which is too slow to make for each candidate, and could then rank. `plan`'s rates already include those overheads, so they need fitting again.
2. Let the simulation take one stage. That replaces the formulas for claims and the delay in `steps.py`.
3. Keep the tables only to find cuts, and simulate the few best divisions. A simulation takes 0.25 to 0.6 s on 64 hosts, too long for the moves of single hosts, so those need a bound instead.

If the fleet's step replaces stages, the last two estimates go with them, and only the first change is worth making.
