# Unproven steps, and a search that reads only the log

## The problem

Readers looked for a void, and took its absence for a pass. After a search had ended with code 4, `export`, `fork` and `verify` passed the very weights that it doubted.
A failed self-test was forgotten after a change of kernels, and the job finished on wrong weights. `reference` logged no ending when a redo differed.

The search itself was four kinds of generation, told apart by flags in the leader and its tracker, and written a second time for `reference`. It relied on training's redo
of the steps since the last checkpoint. Once every step is a checkpoint, there will be no such redo.

## The rule

One function of the log's state, `unproven_steps`, says which steps the evidence casts doubt on. Readers refuse exactly the checkpoints that rest on them, and hosts recheck exactly those
steps. So the two can't disagree, and a refusal always has a way out: train the run, even a finished one.

| Question | Chosen | Instead of |
|---|---|---|
| What does a reader give? | Code 2, as for an export that can't be tied to its run. | Code 3 or 4, which accuse. A note, which passes. |
| How does a user go on anyway? | By naming the checkpoint's folder, as for a voided one. | A new option on six commands. |
| A fork of a voided step | Unproven. | Damaged: a restore can lose the redo that agreed. |
| Which of the suspect's steps? | Its uncleared ones of the last 1,000, and its last. | All uncleared ones. On spot hosts, every leaver leaves some, so each bar would cost 1,000 steps. |

## The search

| Design | Why not, or why |
|---|---|
| Keep it, with one value for a generation's purpose | It keeps the reading of voided tries, the hardest code, and the reliance on training's redo. |
| A loop outside the job that calls `replay` and `rewind` | Not built. Something must run that loop, on hosts that the job holds. |
| **One kind of recheck, decided from the state** | Chosen. |

- **A recheck compares only steps that still stand.** Where a void landed on a checkpoint, the old search compared the next step with its voided try. That needed the log's history, old specs, and a way to pass over skipped
  steps. The new one starts a checkpoint earlier. So a run now keeps the checkpoint before the last cleared step, and not one at it.
- **It goes forward.** A cleared step that differs unclears all. The suspect's steps are then rechecked from the earliest, which finds the first wrong one at once. A host that erred in every interval of
  20 steps took six more voids, and now takes two. One that erred only in steps 12 and 57 was traced to 57, and now is to 12.
- **Two redos in other places decide,** with no wait for spot checks between them. Those are awaited only before the job would end. The old search needed three sweeps with no change of hosts.
  "Other places" had to become stricter for that: no machine may have the same set of places twice.

## Wrong guesses

- That a confirmed difference may always void. If the data changes under a run, every redo differs alike, and the search would void back to step 0. An old test, in which all hosts flip one bit, showed it.
  With no suspect, only unsaved steps and those that await a sweep can go.
- That a recheck which agrees settles a dispute. With two hosts, moving them twice puts the bad one back in its first place, where it repeats its error. The same hosts must now agree twice. I found that on paper.
- That a lone host should wait for spot checks before it gives up. They can't name anybody with fewer than three hosts.
- That a user's rewind past a disputed step ends the doubt, and that a recheck which is impossible does. A model tester exported wrong weights in both ways. Neither checks anything, so both now leave the steps unproven.
- That this would save 700 lines. The old mechanisms' 377 lines and the flags went, but the rule for readers and the log's new keys took their place, and splitting the leader added constructors.
  The source grew by about 240 lines. The leader went from 625 to 276.

## Measured

In the simulator, on the same seeds. A run can finish wrong there because a planted fault escapes every check by design.

| | `search`, 300 seeds: before | after | `machines`, 600 seeds: before | after |
|---|--:|--:|--:|--:|
| finished with no replay by a person | 295 | 300 | 524 | 547 |
| finished on wrong weights | 12 | 4 | 178 | 165 |
| of those, with later evidence of any wrong result | not counted | 0 | 25 | 7 |
| had an ending with code 4 | 58 | 62 | 199 | 207 |
| voids | 980 | 810 | 761 | 736 |
| generations | 2,192 | 2,361 | 2,919 | 3,385 |
| steps computed | 37,370 | 37,768 | 59,357 | 60,421 |

I read four of those seven. In each, the recheck ran on a machine with the very same fault, and so agreed. The guide states that limit.

## All of the runs that finished wrong despite evidence

A second reader ran seeds 1000 to 1599 again, at commit 3ef6a173. Now 170 finished wrong, and eight of those had later evidence. To see one: `python -m tests.cluster.simulation.machines SEED`.
In all eight, the rule marked a wrong step as unproven, a recheck on one machine with the same fault agreed, and readers then had nothing to refuse.
So no unproven step went without a recheck because of a restart or a lost entry. The weakness is in whose recheck counts: `judge` never asks whether an agreement came from a suspect.

| Seeds | Who rechecked | Against the rule or the guide? | Avoidable? |
|---|---|---|---|
| 1210, 1422, 1458, 1493, 1570 | A new machine, the only one there, with the very same fault as the suspect. | No. All the cores share the fault, as the guide's limit says. | Not from the log, which has nothing against that machine. Only by demanding two machines for every recheck. |
| 1368 | The two other hosts of a barred machine, which had just outvoted the third. They agreed with step 33. | Not by the letter: the guide lets those hosts go on. But its advice is for code 4, and this job had none. | Yes, but a job on one machine could then no longer repair itself. The vote came about only since the planted fault changed its kind in that step. |
| 1320 | The step's own machine, alone. Another had redone step 45 differently and ended with code 4. | The guide states this limit. But it defeats the rule: the agreement also lifted the doubt on steps 43 and 44, which nothing had checked, and blamed the sound machine. | **Yes.** The log has both machines' names. Starting the job again where it first ran is enough to cause it. |
| 1391 | `m1/2` alone, after `m1/0` and `m1/1` had differed from `m2`. The job itself left those two idle. It agreed with step 21, and trained 23 more. | **Yes.** A machine that differed from another is not to train alone, and the guide speaks of the suspect *machine*. The code goes by hostname, and so does the simulator's rule. | **Yes.** |

So "the guide states that limit" was too easy an answer for the last two. A trial of two small rules mended them:

- `doubt_among` refuses hosts that are all on a machine which differed from another, whichever of its hosts they are. Seed 1391 then finishes right.
- `judge` ends the job with code 4 if the only agreement with a disputed step is from one machine that computed unproven steps, and another machine differed. Seed 1320 then doesn't finish on wrong weights.

With both, 541 of the 600 finished, 167 of them wrong, and only the first six seeds had later evidence. The price: with just two machines, of which the newcomer is the bad one, the sound one can no longer settle the dispute alone.
So the second rule fails `test_sound_steps_are_proven_by_a_sound_machines_recheck`, which demands just that. The log can't tell that test's case from seed 1320, so it is a choice between the two.
My first try asked only who had computed the disputed step. The log didn't know, since that step was unsaved and its gap had no machine's name.

The first rule went to main as it was. The second became the rule below.

## Whose recheck counts

The trial refused one case: a lone author, on a disputed step, after another machine had differed. Asking how else a machine could agree with itself gave five more:

- It is back in its old place, beside any other machine. The leader even tries to give hosts their old places.
- Its steps were never saved or spot-checked, so the state had no name for them.
- A user rewinds past the disputed step, and the machine then rechecks the steps before it.
- One of its hosts is barred, and its others recheck (seed 1368).
- Release 0.4.0 put the dispute only in an ending, which the next generation's entry drops. It is now logged as a dispute first.

So the rule asks who is suspected for the steps, and not what the evidence was. Each generation's entry hands on the `authors`. A new key in the folded state would have changed the fold of old logs.

| A recheck with a suspect | Why not, or why |
|---|---|
| Never counts | One passing error in a redo makes every machine of the job a suspect, and the job would need a whole new fleet. |
| Counts if any other machine took part | The first case above. |
| Counts on a lone machine, but then ends the job | The trial did that. A user waits for up to 1,000 steps, only to be refused. |
| **Is refused on a lone machine, and otherwise must agree twice, with all in other places** | Chosen. It is the argument that already decides a void. The first agreement is only in the leader's memory, so a new leader begins again. |

Three cases let a machine recheck its own steps alone. It has passed the self-test that it had failed, so the fault in evidence is gone. A user has readmitted it. Or its hosts differed only from each other, with no verdict, so they don't err alike.

| `machines`, seeds 1000 to 1599 | Before | After |
|---|--:|--:|
| finished with no replay by a person | 547 | 540 |
| finished on wrong weights | 170 | 166 |
| of those, with later evidence | 8 | 5 |

The first figure before is from the first table, and the others from commit 3ef6a173. The five are the seeds with a second machine that has the very same fault.

On real processes, a machine whose update kernel flipped one bit trained to step 6, and another then differed at step 5. Started again on the first, the old code trained on and `verify` gave code 0. Now the start is refused, and `verify` gives code 2.

The price is that a job on one machine no longer repairs itself after a bar, and that a sound machine can't settle a dispute over its own steps alone.

## What it costs

A bar costs one more generation, and the steps since the checkpoint are computed twice. A fault that had escaped the checks costs up to 1,000 steps.
A recheck that release 0.4.0 had half done begins again. A rewind to before an old void makes its suspect's steps unproven again, until one recheck.
Each start or export of a fork opens its parent's log, and reads all of it if that parent has had a void or a rewind.

## No bound on a suspect's steps

The bound of 1,000 steps was there for cost, and since `self_tests.saved` forgets older stays. But it also decided what was called proven. In a run of 1,010 steps, a machine
computed steps 3 and 4 wrongly, and failed a self-test at the end. `export` passed the weights. So the bound is gone.

| Option | Why not, or why |
|---|---|
| Recheck 1,000 steps, and leave older ones unproven | The refusal would have no way out. |
| Only delete the bound | Old steps have no machine on record, so any newcomer's bad install would have the whole run rechecked. |
| Let `self_tests.saved` forget nothing | A reader compares each stored state with its own fold, so long runs of 0.4.0 would be called damaged. |
| **Let a generation's `authors` forget nothing** | Chosen. It is part of the entry, so no fold of an old log changes. |

Agreements are kept for good too, or the first redone step after a recheck would drop those of old steps. A void still goes back at most 1,000 steps, and a recheck finds what is older.

It costs time and space. A suspect's uncleared steps are all computed again: without spot checks, or on spot hosts, that is about all of its time in the job. With no suspect it can be the whole run.
In a made-up state of 100,000 steps and 5,000 stays, `authors` takes 159 kB in each entry that has the state, and `unproven_steps` takes 0.07 s.
If that size matters, each generation could log only its own stay, and the leader could collect a suspect's from the log when it logs the evidence.

With `STEPS_REMEMBERED` set to 8, seeds 1000 to 1199 of `machines` broke none of the simulator's rules, before or after. 55 finished on wrong weights before, and 54 after.
