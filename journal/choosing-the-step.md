# Choosing the step

## The problem

Any job with slow enough leaves took the fleet's step. A calm fleet was then 10 to 24% slower than in lockstep, and a packed job with small experts twice as slow. The only way out stopped saving each step.
The rule counted attention that packing skips, and nothing that a host does for each shard or matrix.

## What was measured

[`experiments/both_steps.py`](experiments/both_steps.py) ran each job on both steps, on four Zen 5 cores, with every step saved. All pairs had equal digests.
Each figure is one run of three to twelve steps. Others used the machine, and its speed drifted by a third within an hour, so only pairs that ran in a row are compared.
"Before" is 3e633560, and "after" has most of that day's work on the fleet's step. I forced that step on the jobs that the older limits keep in lockstep.

| Job | Hosts x cores | Lockstep, s | The fleet's step over lockstep: before | After | Estimate |
|---|---|--:|--:|--:|--:|
| 26M, 16 layers of 32 experts, Muon, packed | 2 x 2 | 5.0; 2.7 | 1.98 | 1.54 | 4.53 |
| 3.5M, Muon, packed rows of 32,768 | 4 x 1 | 6.6; 5.2 | 1.13 | 1.05 | 1.10 |
| 55M, 16 experts, AdamW, packed | 4 x 1 | 5.9 | 1.31 | | 1.40 |
| 31M, AdamW, 12 rows | 4 x 1 | 8.7 | 1.25 | | 1.21 |
| LoRA, 1.2M trained | 4 x 1 | 3.8 | 1.29 | | 1.25 |
| 0.1M, packed rows of 65,536 | 4 x 1 | 0.85 | 1.24 | | 3.11 |
| not in the fit: 38M, Muon, five sixths padding | 4 x 1 | 6.0 | | 1.04 | 1.50 |
| not in the fit: 32M, Muon, 4 rows of 8,192 | 2 x 2 | 7.5; 8.9 | | 1.40, 1.31 | 1.06 |

**Lockstep won every pair.** The estimates have the right sign for all eight, but not the right size. Small matrices run far below the usual rate, which makes overheads look larger.
I didn't find why the last job is so much slower. So the 5% below is a bound on the estimate, and none on the real loss.

| The 2B job on real Zen 4 hosts | Lockstep | The fleet's step | Ratio | Estimate |
|---|--:|--:|--:|--:|
| 64 hosts, before, s a step | 24.2 | 26.8 | 1.11 | |
| 62 other hosts, after, in times the limit | 1.93, from the line above | 1.56 | 0.81 | 0.89 |
| 12 hosts, after, s a calm step | 35 | 45 | 1.29 | 1.22 |
| the same, share through 500 s of changes | 28% | 50% | | |

Both estimates were fitted to these runs. Lockstep's lacked the slowest of many hosts, and the fleet's had counted Muon 2.5 times, which gave a ratio of 1.57 for the 12 hosts.

## The decision

The 12 hosts want lockstep while they are calm, and the fleet's step when they change. So a job takes that step if its estimate is within 5% of lockstep's, or within 40% if it expects changes.
It expects them if it sets `cluster.notice`, has that step already, or has just lost some hosts within 20 steps of a restart. A restart of lockstep costs two to four steps, so at 1.29 the two break even at a change about every ten.
The 20 and the 40% are judgements from these few runs. **The move from lockstep has run in the simulator, and once with three local hosts. Its cost on real hosts is unknown.** It loads the whole state from the store once.

The estimates take fixed rates and fixed rows, so every leader gets the same from the same hosts. A fleet that runs is never judged again, and one that restarts has the wider limit.

| Option | Why not |
|---|---|
| The same limit for all jobs | At 5% the changing 12 hosts deliver 28%, and at 40% the calm ones lose 29%. |
| Move at any loss | One loss a day would cost 29% for the rest of the run. A loss soon after a start still does. |
| Move back after a calm stretch | It needs a restart that nothing else asks for, and the choice could flip to and fro. |
| Judge by a nominal count of hosts | It could never flip, but the count decides: the same model wins on 64 and loses on 12. |
| Compare with pipeline stages too | The search took 18 s for the 9B job, whose estimates were level on 64 hosts, and twice as long in stages on 24. |

## The exception for small jobs

Testers get the fleet's step on one machine with a tiny model and very long rows, which are packed or mostly padding. By the estimates, nearly all of those jobs belong in lockstep, where they would test nothing.
So models of up to 1M parameters keep the older rule, as do those of up to 16M whose leaves compute under 125 GFLOP. I chose those limits to cover the testers' jobs. **Such jobs are still slower than in lockstep,** by 0.2 s a step for the one above.
