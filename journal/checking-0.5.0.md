# Checking 0.5.0 against the earlier releases

The frozen runs were chosen by whoever changed a format, so they can miss what nobody thought of. We installed all four earlier releases, and used them as a user would.

## New runs of old releases

Each release made up to 20 small runs, 62 in all. They had its precisions, optimizers and sums, published, own and imported models, LoRA, mixtures, forks, rewinds, amendments,
kills with unsaved steps, and a MinIO. The old release also finished a copy of each. 0.5.0 then had to give the same log, exported tensors and sampled tokens, verify and replay the run,
and finish it on three hosts with the same digests. Runs with integer sums got two stages.

All 62 reached the same digests. Two things differed:

- **`export` refused five runs of a GPT-NeoX that a config had begun.** It [compares an export](export-comparison.md) on rows that only new runs keep, and asked for a script that these users never had.
  It now reads the files that the run recorded, checked by their fingerprint.
- In one run of 0.1.0, six held-out losses of new steps differ from that release's in the last bit. 0.2.0 [made them one sum](one-held-out-loss.md), and gives the values of 0.5.0.

A comparison of every new stored key with `tests/frozen` found keys with no stored example. The most important was the Bloom filter of old authors: a change to its hash would clear a bad machine's steps in silence.
It and a user's rewind now have a frozen run. These still have none: `interim`, `open_through`, `given_up`, a step's `kept_rows`, `left` in a place, a trace's `stage`, and a cut-off backup's `parts`.
Two tries to provoke an interim save in a tiny job failed, probably because its increments were as large as its full saves.

## The documents of 0.4.0

Every Python block, the tour, and the four examples that import samebits ran unchanged. Another 56 command lines after its guides gave the same exit codes on both releases, and lost no JSON key.
Where we compared token files, exports and digests, those were equal. No public name, parameter, default or option is gone, except four undocumented members of `Job` and the class name `RampStage`.
The Slurm, Docker and Kubernetes files and the benchmark commands weren't run.

Of the 165 scripts for the bugs of 0.3.0, 159 pass:

| Script | Why it fails |
|---|---|
| `skip_damaged_deletes_every_checkpoint` | Nothing is deleted, but the start now asks for `recover`. With that it passes. |
| `old_lora_run_cannot_be_forked` | Its config is refused. With `stored_job` it passes. |
| `old_run_sources_repair_fails` | It passes if the new run is made by the old release, as the message says. Restoring the search through subsets of JSON keys would bring back [a deleted guess](checkpoints-that-describe-themselves.md). |
| `restore_file_by_file_goes_unseen` | The hosts end with 75, but the log keeps a hole. After `recover`, the run reached the reference's digest. To leave no hole, a writer would have to guess that it is being restored, and remove entries that it has confirmed. |
| `fork_of_a_voided_checkpoint_is_not_told` | It makes a plain rewind, which casts no doubt on a fork. |
| `lora_train_norm_trains_only_the_last_norm` | The guide now says `*norm`, which the script allows as a fix but doesn't test. |

## Speed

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
0.5.0 is slower in one row because it saves every step there, which `checkpoint.sums = false` turns off. Other tenants disturbed two of the three rounds against 01483c1, hence those wide ranges.

"0.5.0" is fd99d6c0 against 0.4.0, and dadb281f against 01483c1, each pair on a fresh machine. Where the ranges overlap, count a tie. M in bf16 wasn't timed on 01483c1.

- Most of M's gain on four hosts is at the start. Its first step ended after 11.2 s, against 16.7 s.
- S on four hosts was slower than 0.4.0 in each round, by 3 to 5%. To find out why, we ran it with and without `checkpoint.sums` in turn: 42,701 against 43,982, 44,337 against 47,079, and 41,008 against 42,536.
  So saving every step costs 3 to 6% where steps take 0.3 s, which is the whole gap.
- Against 01483c1, the vCPUs waited for their host for 813, 129 and 1 s in its three rounds, and for 78, 168 and 6 s in ours. The quiet third round alone gives 1.35, 1.33, 1.24, 1.21, 1.53 and 1.63.
  So the medians flatter us on M, and understate S in fp32.
