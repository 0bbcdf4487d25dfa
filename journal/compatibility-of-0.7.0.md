# Compatibility of 0.7.0 with the six releases before it

The frozen runs show only what their authors thought of. So we built all six releases from their commits, made fresh runs with each, and let 0.7.0 go on with them.
All of it ran on two crowded cores, with tiny models, in an empty network namespace. No run lost a step, and no digest differed.

## Fresh runs

Each run was stopped or killed under its own release, which then finished a copy. 0.7.0 had to read the same log, `verify` and `replay` it, finish it on three ranks to the copy's digests and losses, replay it again on two, and export the same tensors.

| Run | Releases |
|---|---|
| AdamW in bf16 with dropout and held-out rows, killed; and a fork of it | all six |
| GPT-2 in a bucket on MinIO, killed | all six |
| Muon in int8 with bfloat16 gradients, a ramp and a mixture; and a fork | 0.2.0 on |
| LoRA on that release's own export | 0.2.0 on |
| Integer sums, the delay and a mixture, killed, with one amendment past and one pending | 0.3.0 on |
| Integer sums with those amendments; and a fork | 0.3.0 on |

All 30 passed. Four scripts that 0.6.0 began also went on unchanged, to the same digests and weights: a dataset class with a fingerprint, a feed, an imported Llama, and an imported GPT-2 with LoRA.

## Under the fleet's step

An old release trained on two hosts and was killed. Two hosts of 0.7.0 took over, with the thresholds of `fleet/choice.py` at zero. One was killed, a third with two ranks joined, and an amendment of the batch fell due.
Five runs of 0.6.0 ended with the old release's digests: two with the delay, three without, and one of those with LoRA. So did one each of 0.3.0, 0.4.0 and 0.5.0, with the delay.

The old sums cap a burst, and the fleet must cap it in the same way. Our first guess, a learning rate that jumps 500 times, saturated nothing.
Weights of 1e-6 that stand still for 24 steps did: 16 steps saturated without the delay, and 24 with it.

## 0.6.0 on a newer run

Sixteen command lines of 0.6.0 met a run that 0.7.0 had gone on with, and fewer met a new run and one with a single new entry. Each ended with code 2 and "Upgrade samebits", and changed no byte.
A host of 0.6.0 is refused by a live job of 0.7.0. A host of 0.7.0 waits beside a live job of 0.6.0, and its `amend` is refused.

**One case was wrong.** Restore a log from before the upgrade beside checkpoints that 0.7.0 saved in lockstep. Their manifests had format 4, so 0.6.0's `recover` took them up.
But an increment's decisions have two more fields now, and 0.6.0 set a sound increment aside as damaged. It redid those steps to the right bits. It would also have dropped the new keys of the state in `run.json`.

| Option | Why, or why not |
|---|---|
| Format 6 for increments' manifests | It leaves the dropped keys, and a manifest of 0.6.0 could no longer be written again to the same bytes. |
| Format 6 for `run.json` | `recover` rebuilds a lost one to its hash, so it would have to try both formats. |
| **Format 6 for each manifest with `known_amendments`** | Every save of 0.7.0 has that key, and no earlier one does. |

The lockstep runs in `tests/frozen/format6` and `remarks` were frozen just before that change, so their manifests say 4. Nothing else in them differs.

## Programs of 0.6.0's manual

Its 15 pages with Python, seven example programs, and the commands of seven guides ran under 0.7.0. DistilGPT-2 stood in for the published models, so the LoRA guide's layers had other names.
We cut the fine-tuning and GRPO to a few steps, in which GRPO had no reward and so no update. The harness and the schedulers' examples were not run.

We also compared 805 names, signatures and options. Only `Job.require_fit_for_a_new_run`, which no page names, has lost a parameter. A receipt and an export of 0.6.0 pass `report` and `verify --export`.

Nothing depended on the version `0.7.0.dev0`. Only `tests/frozen/fleet_run` has it, as a run of another release.

## What is stored, and new since 0.6.0

We compared the fields of every struct in the two releases. That missed the decisions, which are a named tuple, and attention's third float.

| New | Frozen in |
|---|---|
| the entries `members` and `self_test_failed`, with `idle`; a generation's `fleet`, `members_after` and `release`; shards `by_checksum`; `known_amendments` | `fleet_run`, before this check |
| `uncapped_sums`, `separate_shuffles`, `kept_shuffles` and `int8-max`, as specs | their own folders, before this check |
| the entries `pinned`, `rows_lost`, `swept`, `readmitted`, `redone`, `unproven` and `vouched`; `dropped` and `has_dropped_endings`; a note's `name` and `lifted` | `remarks` |
| a generation's `nodes` and `setbacks`; a record's `row_hash`; `needs_weight`; a mask's penalty; the sources' `passed_over`, `foreign_tensors` and `allow_overlap` | `format6` |
| the decisions' `attempt` and `terms`, in a step that was computed again; a fleet's chain without the delay, with frozen weights | `format6` |
| a signed receipt; a scratch run's `chain`; the scratch stores of `replay` and `eval`, which another release refuses | `format6` |
| `cluster/totals`, and the scratch store of a split `generate` | nowhere: they don't outlast their job |

The formats page lacked `attempt`, `terms`, `uncapped_sums`, `needs_weight`, `known_amendments` and the scratch stores. It has them now.

Since 0.5.0, readers ignore `outdates` in a rewind of 0.4.0. We saw it when a test asked for every key of such an entry, and left it so.
