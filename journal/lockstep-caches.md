# What the fleet's step leaves of lockstep

## The question

[The fleet's step](fleet-on-one-machine.md) was meant to replace lockstep's machinery for changes of hosts, and the source is far over its goal of 96,500 lines.
The rule was to delete a mechanism once its jobs have moved, or once it is measured not to pay. Jobs with stages or float gradients were not to get slower.

**Only one mechanism met that rule, and it had 38 lines.** Float gradients are the default, so most jobs still take lockstep. So do jobs with stages, a feed or quick leaves.
Between them they use everything else.

## The verdicts

Lines are those of a mechanism's own files, without its callers. "Here" refers to the runs below, and other figures are from the linked entries.

| Mechanism | Lines | Who still uses it | With it, and without | Verdict |
|---|--:|---|---|---|
| [Joiners that own no state](cheaper-changes-of-hosts.md) | 38 | quick or fed jobs with the delay and no stages, on eight hosts or more | It was never timed alone. With it, [real joins](changes-of-real-hosts.md) cost 7, 16 and 22 s, against a goal of 5. | **Deleted.** The slow jobs that it was for have moved. |
| [Held shards](recovery-from-memory.md) | 410 | all jobs on several hosts. With float gradients, no other cache serves after a kill. | With float gradients, a load of 10.3 s against 28.8. Here, beside kept state, loads were about the same. | Kept. |
| [Held directions](changes-of-real-hosts.md#the-silent-leader-an-update-that-was-never-committed) | 168 | Muon with saved sums | With stages, a load of 3.6 s against 8.8, and here 4.9 against 7.1. On real hosts, one load lost 66 s without them. | Kept. |
| [Kept state](every-step-a-checkpoint.md#kept-state) | 280 | all jobs, since a handover moves it | Here a join's load took 4.4 s against 15.5, and a silent loss's 5.8 against 10.6. | Kept. |
| [Kept weights, and passes during the load](computing-during-the-load.md) | 95 | stages, quick leaves | Here the four steps after a join took 26.0 s, against 28.4. | Kept. |
| [A leaver's handover](bugs/frequent_clean_leaves_stop_all_progress.md) | 81 | jobs in a bucket | With a leave every 7 s, two stages took 115 steps in 56 s, against 1. Without sums it was 29, against 1. | Kept. |
| [Weighing a restart for joiners](when-joiners-get-a-restart.md) | 107 | all of lockstep | 58% of the time kept against 47% with a host in a crash loop, but 19% against 23% in one mixed schedule. | Kept. |
| [Stragglers](when-joiners-get-a-restart.md#a-very-slow-host) | 212 | all of lockstep | Steps of 0.9 to 1.6 s, against 1.9 to 2.8, with one very slow host. | Kept. |
| [Stalls, bisection, quarantine and the failure policy](failure-policy.md) | 739 | lockstep, and in part the fleet's step | They keep a bad host from stopping the job, so they were not timed. | Kept. |
| [Staying in one's stage](resizing-stages.md) | 125 | stages | A choice takes 0.15 s against 10.3, and 0.3 hosts move against 58. | Kept. |
| [Five estimates of a step](choosing-by-time.md#merging-the-estimates) | 739 | two serve stages, and three serve float gradients | Not merged. It needs new fits, and would change layouts that nobody could time again. | Kept. |

[Kept leaves](kept-leaves.md) and [handing over layers](handing-over-layers.md) had gone before.
[Intents](intents.md), [work stealing](work-stealing.md) and [the checks of a working copy](weight-copies.md) have nothing to do with changes of hosts.

## The runs

`experiments/lockstep_caches/` plays a silent loss, a join and a notice on six hosts in two stages, with one mechanism switched off.
The job has 7M parameters, Muon, the delay and 24 leaves. Links and the store are capped as in `benchmarks.spot`.
Two hosts shared each of three cores of a busy Xeon, and a calm step took 4.2 to 5.5 s. All four runs had one digest at step 16.

These are the seconds from a generation's entry to its fourth step. The runs went in the order with, without, without, with.

| After | With passes during the load | Without |
|---|--:|--:|
| a silent loss | 26.3, 28.4 | 25.2, 30.1 |
| a join | 25.9, 26.1 | 28.6, 28.2 |
| a notice, once the leaver has gone | 25.3, 25.4 | 25.6, 26.4 |

A join gains about two thirds of its load's 3.5 s. That is less than the spread of the first row, but it is in both pairs, and the real fleet's joins had loads of 38 and 50 s.
No pass began early after the silent loss in either run, so that row shows only the noise. I didn't trace why.

Held directions were timed with 12 leaves, in one run each. The two loads of the table above read the same bytes from each source, but their chains may have differed in length.
Kept state and held shards were each switched off in one later run, with 24 leaves. The switch for the handover is in the script, but was not run.

## Wrong guesses

- I expected passes during the load to gain nothing with stages, since a leaf may be routed through the joiner and wait there.
- I first counted the seconds lost against calm steps. But a calm step varied from 2.1 to 2.9 s between runs, and five hosts on three cores are slower than six, so that figure said nothing.
- I expected `fleet/` to have its own copies of what `zero/` and `training/` do. It calls their coders and the same optimizer, and its committer and its account of time extend lockstep's.

## Nothing else was found to delete

| Search | Result |
|---|---|
| the 70 largest runs of five repeated lines | Signatures, lists of fields and imports, and the kernels' NumPy twins. |
| vulture, and a search for names, fields and optional arguments that the source never uses | Public names, hooks for libraries, and a few that only tests read. |
| the lines outside `compat/` that name an earlier release | They read stored runs and exports, or serve a rolling upgrade. I found none that serves only an old program. |

## What would remove more

Only giving something up. These are rough counts, and none was tried.

- **Pipeline stages,** about 2,100 lines in their own files. Hosts that can't hold the whole model could then not train it.
- **Lockstep's caches for saved sums,** about 700 lines. Each change of hosts in a job with stages would then load a whole chain.

Held directions [cost a quick job 5 to 11% of its CPU](cheaper-changes-of-hosts.md#measured). Most jobs without stages that still hold them are quick, so they should probably stop. That was not changed.
