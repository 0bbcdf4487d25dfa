# A core's rate in `plan`

## The problem

`plan` had two rows of rates, for machines with and without bf16 instructions, and took `amx` for one without. So it assumed 80 GFLOP/s for `int8-full` on Emerald Rapids, where steps run at 268 to 414.
On Zen 5 it assumed 125 for `int8`, and gave 51.6 s for a step that took 13.

## The options

- **Time a product when `plan` runs.** The machine that plans is often not one that trains, a busy one gives another answer each time, and a step sustains only half of a product's rate. Not built.
- **A table by instruction set,** in `planning/core_rates.py`. We chose this.

## Where the figures come from

No new timing was made. These are earlier whole steps, in GFLOP/s a core:

| Machine | bf16 | `int8` | `int8-full` |
|---|---|---|---|
| Emerald Rapids, busy | 112, 122 | 246, 252 | 268, 309, 345, 414 |
| Zen 5, the jobs of docs/benchmarks.md but S | | 211, 250, 271, 285, 320 | 279, 289, 291, 322, 340 |
| Zen 5, 64 hosts of 8 vCPUs | | 360 to 380 | |

The table has about the medians of the first two rows, so it is a quarter too low for the third. The rest is **worked out**:

- On Zen 5 a step has 0.53 of one int8 product's rate. That share of `samebits kernels`' rates gives bf16 there, and int8 for `avx512`, `avxvnni` and `avx2`. For fp32 we took two thirds.
- Processors that stop at `avx512vnni` are Intel's. Products are 47% of a step with AMX, and take about twice as long without.

Zen 4 shares `avx512bf16` with Zen 5 and is slower, so `plan` is too hopeful there. The choice of a layout doesn't use this table.
