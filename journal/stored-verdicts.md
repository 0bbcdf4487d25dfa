# Stored verdicts, and juries

This replaces two rules of [unproven steps](unproven-steps.md): that the verdict is a function of the latest evidence, and that suspects may recheck if they change places.

## The problem

`readmit`, `rewind`, `recover` and a skipped entry each erased some evidence, and the verdict went with it. And rows move to faster hosts, so a suspect in another place often got the same row again.

## The rule

A result stands once no one machine has had a part in every computation that gave it. That one sentence says when a step is proven, and when a difference voids it.
The log stores unproven steps as ranges with a machine each, and an agreement removes those of the machines that sat out.

| Question | Chosen | Instead of |
|---|---|---|
| Who works the ranges out? | The writer. Its entry carries the new `rechecks`, and the fold only copies them. | The fold. Stored states are compared with it, so each later change of a rule would need a flag. |
| Who may recheck? | Any machine, for another's steps. Suspects take turns to sit out. | Only machines that nothing points at. One passing error in a redo makes suspects of a whole fleet, which would then have to be replaced. Both ways fail only if two machines err alike. |
| Where do suspects wait? | In the generation, with no ranks. | In quarantine, whose end looks like a join. |
| Who remembers that a recheck is impossible? | The leader alone. | The log, where it could never be undone. |
| What about a state that has left the run? | The parent's history is read for its digest. | A list of digests in the state, which lacks a checkpoint that was retired before the rewind. |

Juries also name machines, which only spot checks could before. A machine that gives a wrong result by itself is bad, with no guess. It is barred at its second wrong result, so that one passing error bars nobody.

## Wrong guesses

- That two disjoint juries always suffice to void. In the simulator, two bad hosts with one fault sat in two juries and voided a sound step. The other redos already showed two bad machines, so in that case it now takes more.
- That a bar by juries need void nothing, since rechecks find the wrong steps. The simulator's promise that no wrong step outlasts a bar is simpler to keep than to weaken.
- That a readmitted machine is as good as any. Two that were readmitted together, one of them still bad, proved their own steps. They now take turns if the job can spare them.
- That a stored suspicion should never shrink. Storm 10107 then ran out of time: the bad machine was barred, and three sound ones went on rechecking 49 steps for a redo that it had spoiled. A bar now explains that result, as it does for doubts.
  Its next run failed too: a void that barred a disputed step's author left the other side in doubt, since the dispute was closed before the bar counted.

## Whether the tests can fail

The first 58 cases of `test_lasting_verdicts.py` and `test_juries.py` were run on release 0.5.0, where 44 failed, and 4 more as expected. Of the 10 that passed, 6 fail with a planted bug, 2 were for a regression, and one is a control.
The last, for a reader that moves on, compared a hash that no amendment changes. It now compares the spec.

## What it costs

- A fleet in which all are suspects rechecks twice, on half of its machines each time. That is about twice the time of the old two passes, by arithmetic; it was not measured.
- A jury of under three machines has no spot checks, since a difference there would end the job.
- One machine can't repair a run by itself, even with three hosts, or after a bad install. After `readmit` it trains on, unproven.
- With two machines that both computed a disputed step, nothing can decide.

## What can't be fixed

- **Two machines with the very same error (K12)** look like two sound ones, unless [three others outvote them](bugs/two_machines_that_err_alike_outvote_three.md).
- **A machine that errs again after its doubt has ended (K11)** is like any machine with no evidence against it. Every finite number of right steps leaves that.
- **Faults that nothing compared (K13, K14)** leave no evidence. Only computing every step twice would, and that is `replay`.
- **Evidence with no surviving copy (K15).** A whole backup from before it is bit for bit a run that never had it.
- **A pod with no `NODE_NAME` (K26)** sees no name of its machine that outlasts a reboot, without privileges.
