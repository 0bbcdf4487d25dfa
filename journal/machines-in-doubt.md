# Evidence that names no machine

## The problem

A storm ended with the wrong steps 34 to 36 in the log (`--seed 10107 --store directory --wrong --large staged --sums --with long_steps --with zones --round wrong`). Its record shows:

| Time | What happened |
|--:|---|
| 139 s | The user readmits a machine that is still faulty. It joins while the others redo steps. |
| 145 s | Three redos with it differ, each in another way. The ranks run on so that spot checks can name a host, but a loss that is not finite cuts them short. |
| | The failure policy leaves the newcomer out, as for any shared failure. The three others recheck, and agree. It comes back, and all that happens once more. |
| 236 s | The next commit drops the dispute. The log's state now has nothing against any machine. |
| 252 s | Its quarantine ends, and it trains. |
| 262 s | The storm stops waiting for a void. `verify` gives **0** on wrong weights. |

The first report said that `verify` gave 2. It did so once, at step 35, by accident: a user's rewind had gone behind an older void, which made that void look open again.

So the search settled which *result* was right, and then forgot that some *machine* had made the other one. Asking where else that happens gave four more cases:

- A redo that is not finite was logged only if it ended the job. If leaving a host out cured it, nothing was.
- After a void for a difference, the wrong step's authors trained on as if nothing had happened.
- So did both sides of a dispute that a user had rewound.
- Hosts whose spot check had differed with no verdict trained on among three, and their new steps passed before any sweep.

## The rule

Every machine with a part in a wrong result is in doubt until something explains that result. It never trains alone, and its new steps are unproven. The same function serves readers and hosts, so they are rechecked.

| What ends the doubt | Why not, or why |
|---|---|
| Elimination: bar the machine that was in every differing redo and in no agreeing one | A guess. In this very record the bad host agreed on step 21 three times. Had a sound host died just then, it would have been barred. |
| One recheck that the machine agrees in | The same three agreements. |
| Three sweeps on that machine | Built first, and it passed my tests, which all ended before the sweeps did. But a fault that spot checks can't see is the likeliest reason why nobody was named. |
| **Twenty steps that it computed and that rechecks proved**, a bar of one of the machines, or `readmit` | Chosen. It needs no spot checks. Sound machines usually earn theirs in the dispute's own rechecks. |

Twenty is a judgement: about a sweep, so that spot checks get their chance to name the machine first. A fault that spoils one step in ten escapes it 12% of the time.

A stored log already has disputes, and readers compare each stored state with their own fold. So the fold makes doubts only from two new keys of the entry.

## A suspect's cleared steps

The recheck of a suspect's last step is a probe: if it differs, the sweeps miss this fault, and no step stays cleared. Readers used to assume that the probe would agree. With no second machine it never runs,
and the wrong checkpoints of steps 30 to 70 passed for good. Now readers pass none of a suspect's steps until the probe has agreed. Hosts recheck no more than before.

The other idea was to let the suspect recheck alone, and count only a difference. A machine that errs alike on every try agrees with itself, so that would have left the same steps passing.

## What it costs

- Between a void and its recheck, older checkpoints and their forks are refused too, back to the suspect's first step.
- A sound machine in doubt has up to 20 steps computed three times, and as many again as lie between them and the full checkpoint before.
- A job with one machine needs `readmit` after a wrong redo on it.
- A recheck with a suspect still begins again at each change of hosts, which is slow on a fleet that changes every few steps.

An older fault test failed on the first version: 43 s passed in the simulator before training ran freely, where it allows 30. Hosts that owed 8 steps trained 20, and the checkpoint before those was retired, so the recheck
began 10 steps earlier. Now a generation ends after the steps that are owed, and that checkpoint is kept.

## Why nobody was named

Twice in that record the ranks ran on in a trial, only for the spot checks' sake, and the fourth step ended them. It has no targets, and the bad host made its loss a little more than zero, which is infinite for each target.
The first piece is compared in just that step. A trial commits nothing, so it now skips a step that is not finite.
A recheck's own steps must not: two skipped redos would have the same digest, and so confirm each other against a sound step.

## A lost host's wrong results

Both cases below blamed a host that was present for the error of one that had gone.

- **A kept leaf.** A stage that got other values than before raised an error that counted as its own. Dropping the sums and going on would accuse nobody, but would also forget that a leaf had two results, while the lost host's
  last steps stand. So it is logged as a dispute of the step under way. In the simulator, the recheck then voids those steps.
- **An update.** An increment that misses its digest fails on all hosts, so the leader looked for the cause by halving. Now the hosts first move round. The same wrong digest twice settles it, by the argument that decides a void.
  A host that goes forward wrongly gives another digest in another place, and is still found by halving.

## A backup that lacks a retired checkpoint

After three rounds, `backup` accepts a copy without checkpoints that the run has retired meanwhile. That loses nothing that the run keeps: the copy has its log's last checkpoint, and all that are kept for good. It may lack the last
cleared one, so a void in a restored copy can redo more steps. Demanding that one too would make a slow link fail where it now gives a copy that resumes. So it stays, with a test.

## The storm again

A seed fixes a storm's faults, but not their timing. Seed 10107 was run twice more.

| Code | Result |
|---|---|
| The rule alone | No broken promise, in 46 generations with 11 entries of disputes. |
| With all of this page | **It failed**, with 33 findings from one cause: the machine was not barred within the storm's 120 s. Its wrong steps 37 to 39 were in the log at the end, and `verify` gave 2. |

In the second, a kept leaf differed and left no host out, and two rechecks named the machine. After the next readmit, the layout gave ranks to only it and one other host, and its rechecks were not finite in their first step, before any spot check.
The failure policy left it out twice, and it had trained for 14 s when time ran out. So no reader passed a wrong step, but naming is still open. Two things would help: a layout that gives ranks to three hosts while one is in doubt,
and comparing each host's own part of a step between two redos, which would need no spot check.

Two other seeds of `--wrong` followed.

| Storm | Result |
|---|---|
| 10106, `spot` | No broken promise. |
| 10108, `late` | **It failed**, with no wrong step left. The third redo's order of hosts gave ranks to only two, so the job ended with code 4 and named nobody. A host that was cut off just then went on waiting, and the storm waited for it to end. |
| 10108, once hosts try other orders before they give up | Both rounds ended, with 11 voids. **One finding**: `verify` gave 2 with no new evidence, after a rewind to before an old void. |

That last one is the accident of the first record again. `open_voids` takes a void for open whenever the run's step is not past it. The log would have to record that a void's recheck is done. It is a known issue.

## Three more rules, from a second reader

**A third judge.** In that failed storm, all five generations that had the bad machine after the last restart had two workers of four hosts. Stages need whole TP groups, so at TP 2 the hosts of one rank sat idle.
A running job now takes TP 1 when a worker is in doubt and that gives three hosts ranks. Seed 10107 then passed, but it had passed before too, so only the simulator's test shows the rule.
A machine whose redos are not finite before any spot check can still go unnamed. Two ideas were not tried: more spot checks during a doubt, and keeping a doubted joiner out of a recheck.

**A rewind reopens no void.** A void was open whenever the run was at or before the step that it kept. Seed 10108 rewound from past step 54 to 34, and `verify` refused the sound step 34 for a void at step 53 that had been dealt with.
The rewind now records which voids were open, and the next new step closes those. The entry has a flag for it, since older logs carry states that were folded without the rule.

**Evidence against no machine covers the oldest steps.** Reading `old_authors` showed that steps whose authors had moved to the filter counted as the work of others, even when any machine might be the wrong one.
So they passed with no recheck. It took over 1,024 stays, and was in no release.

**Seed 10108 then failed in another way, which is open.** No step was wrong, but none was saved within 120 s. The bad machine had spoiled a redo of step 405 and been barred, and sound hosts had rechecked that step.
The user rewound to step 400 before any step was committed. A dispute that lies past the last step counts against every machine, so the hosts rechecked steps 1 to 400 twice, and time ran out in the second pass.
A dispute that was decided for the log before the rewind should keep its own suspects, and a bar of one of them should acquit the rest. That loosens a rule of safety, so it needs the simulator's schedules first.

**Seed 10106 found rechecks that never ended.** With a suspect among the hosts, two passes must agree on the same steps. The pass over steps 1 to 6 saved its progress at step 5, which was not in doubt, so the next one ended at 4.
That one's save replaced it, so the third went to 6 again. Where a recheck ends now depends only on the run's own checkpoints. A unit test shows this, and the storm was not run again.
Its start can still depend on such a save. No storm has shown that to repeat.
