# What lockstep lost since its 13.0 s

## The problem

The docs had 13.0 s for the 2B job on 64 real hosts, from code just before 0.5.0. On hosts of about the same speed, lockstep later took 16.3 s, and a host sent 1.6 GB a step in place of 1.05.
I suspected encryption, spot checks, finer quanta and saves.

**The code lost nothing in a calm step. The two runs were different jobs.** The first had `target.toml`'s warm-up of 2,000 steps, so its 15 steps ran at under 1% of the learning rate. The second had `schedule.warmup=10`.
Hosts send each weight's difference from the last step, and weights that hardly move cost few bytes.

## On one machine

[`experiments/both_steps.py`](experiments/both_steps.py) ran four hosts of one Zen 5 core, with two layers of half the 2B model's width, which is 45M parameters. The job had Muon, the delay, saved sums and spot checks.
Each line is one run, and has the means of steps 7 to 16. Others used the machine, so a few percent of time mean nothing.

| Job | Code | A step, s | A host's ranks, core-seconds | MB from a host |
|---|---|--:|--:|--:|
| `int8-full`, warm-up of 10 | 3e633560 | 3.79 | 3.15 | 63.5 |
| | 0.6.0 | 3.66 | 3.16 | 62.3 |
| | 0.5.0 | 3.56 | 3.16 | 63.9 |
| `int8`, warm-up of 2,000 | 3e633560 | 3.41 | 3.11 | 52.6 |
| | 0.5.0 | 3.58 | 3.24 | 52.6 |

The jobs differ by 11 MB, which is 0.3 bytes for each parameter that another host needs. At 2B that is 0.6 GB, or the whole gap in bytes. On the real links it is 2 s of transfer, and about 7 core-seconds.
I changed the precision and the warm-up together, as the two real runs had. Neither was timed alone.

**A wrong start.** My first runs, with one layer at full width, showed 215 to 222 MB for every job and release. Hosts that share an address send whole weights, so the script now turns that off.

## On real hosts

These ran one after the other on 64 Zen 4 hosts, with a warm-up of 10. The limit was 12.5 s. They are the means of steps 4 to 10 of one run each.

| | A step, s | GB from a host | Core-seconds of work | Stolen | Step 2, s |
|---|--:|--:|--:|--:|--:|
| 3e633560 in lockstep, with saved sums | 24.2 | 1.78 | 137 | 9 | 129 |
| 0.6.0 | 29.7 | 1.54 | 144 | 15 | 76 |

0.6.0 had the worse neighbours, so this shows no gain either. Its 1.54 GB confirm that the bytes came with the job.

Two costs are new, and both belong to a run's start. I changed neither.

- **A new run's quanta begin finer,** and at most double in a step. Hosts sent 0.9 GB more than 0.6.0's in step 4, and 0.3 GB more in step 9. Coarser ones would change bits.
- **Step 2 is computed twice,** and its update waited for a full save that took 89 s in place of 68.

The 13.0 s was never a figure for real training. No run had `warmup=2000` on those hosts, so the warm-up is known to explain the bytes, but not all of the 3.3 s.
