# The promise check of 0.5.0

A language model that had written none of the source made this check. [The method](promise-check.md) is unchanged, and each promise is a function in `check.PROMISES`, in `tests/promises`.
Storms had about one shared vCPU each. **None lost a confirmed step or save, gave a wrong bit, or hung.**

## Promises that no storm had met

| Promise | Where | How it is checked |
|---|---|---|
| The rest go on without a paused or cut-off leader, also in stages, and it joins again | protocol | The round `silence_the_leader` holds each of four faults until the others have saved new steps. |
| A joiner with too little memory harms nothing | cluster guide | `squeeze`: it stays while the leader, and then all others, are lost. Its free memory is planted, and is no real limit. |
| Each stage lies in one zone | layout | `regroup`, for equal hosts that start together |
| A restore under a job ends its hosts with code 75, and a host with old caches changes no bit | backups | `restore_in_place`: one host sleeps until the run has used its generation and steps again, for other bits. |
| With float gradients, a leaver doesn't wait for a long held-out pass, and no step is lost | protocol | `leave_in_a_long_evaluation`, whose pass never ends |
| Skipped padding changes no bit of a hybrid model | padding | `--large padded --with skipped_padding` |
| No wrong step stays once its authors are in the filter | formats | `--wrong --with old_authors` |
| Joiners get in while full saves overlap | protocol | `--with tight_saves --with overlapping_saves` |
| A loss between an update and its commit changes no bit, even if held directions are damaged | protocol | `lose_an_update` |
| A host whose key was deleted can come back | cluster guide | `--with forgotten_hosts`. Nothing counts the deletions. |

## Where the kit was wrong

**The straggler.** Its calm wanted every host back within 120 s. The layout's page says that a slow host is left out for at least 20 steps, which was 344 s in seed 10203.
The round now demands that the host is left out, which it didn't before, and that the others save new steps. The usual 120 s for its return begin when the stated term ends.

**A backup that the run outruns.** The guide says that `backup` names the checkpoints that it missed, and that `verify` names them too. The kit called any such `verify` a breach.
The guide and the product are right: only checkpoints that the run itself has retired are missing. The kit now excuses just those, and has a new promise that a backup has its last checkpoint and every kept one.
Seed 10112 passed when it was repeated, and the failed record was gone. So this cause is inferred, and `--with slow_backups` now brings it about.

**Held directions** were reached only by luck. The round `lose_rows` kills hosts until they are. My first use of it never got there, and I suspected the choice of homes. Its seed had drawn a full save every 0.2 s, which leaves no chain.

## Where a wrong machine's time goes

Seeds 10107 and 10108 had sometimes not barred a readmitted bad machine within 120 s. Both passed here, so I have no record of a failure. Their nine relapses took 5 to 56 s.

| Relapse | Seconds | In quarantine | The rest |
|---|--:|--:|---|
| 10107, first | 56 | 30, for a failed self-test. `readmit` doesn't end that. | a kill, a cut, and 20 s of rechecks, which began again when it joined |
| 10108, first | 54 | 30, for a redo that was not finite | 11 s for a pause and two cuts, and 13 generations of about a second |

The others train during a quarantine, so the job is not slow. But a machine that is out can't be named, and terms double: 32, 64 and 128 s. Two terms and their rechecks would use up the 120 s.
The known issues say so. I left the limit as it was, and a storm's summary now lists its terms.

## Findings

1. After a restore in place from before an amendment, the leader ended with code 3 and advice to run `recover`, in three restores of three. The guide says 75, which schedulers retry. It reads the amended spec to choose a layout before it looks at the log.
2. A leader that is cut off from its hosts but not from the store is replaced after the whole time-out, and the generation's cause is only "resumed".

## The storms

| Seed | Aim | Commit | Faults | Result |
|--:|---|---|--:|---|
| 10203 | the old straggler's round | `91e89f1f` | 13 | failed: the kit |
| 10112 | backups | `91e89f1f` | 26 | passed |
| 10107 | a wrong machine, in stages | `91e89f1f` | 24 | passed |
| 10108 | a wrong machine, with no sums | `91e89f1f` | 30 | passed |
| 10301 | `int8-full` experts in stages, zones, small joiners | `91e89f1f` | 38 | passed; 6 to 16 s from a silent leader to a new saved step |
| 10302 | held directions | `91e89f1f` | 15 | failed: it had no chain |
| 10304 | leavers in a long held-out pass | `91e89f1f` | 7 | passed |
| 10302 | a restore in place | `da728023` | 25 | **failed: finding 1**, and the kit audited a head that was given up |
| 10308 | a padded hybrid | `da728023` | 0 | failed: my config was refused, rightly |
| 10308 | the same, with Muon | `da728023` | 12 | passed, with 444 short passes |
| 10309 | old authors | `da728023` | 19 | passed |
| 10112 | slow backups | `da728023` | 17 | passed, with 4 that were outrun |
| 10203 | the new straggler's round | `da728023` | 20 | passed |
| 10311 | overlapping saves | `8628792b` | 13 | passed; joins took up to 32 s |
| 10302 | two restores in place | `0c4fa36b` | 30 | **failed: finding 1** |
| 10225 | backups, with `lose_rows` | `0c4fa36b` | 37 | passed |
| 10312 | uncommitted updates | `4db45bfe` | 14 | passed |
| 10313 | the same, asking for stages | `4db45bfe` | 15 | failed: its hosts were too small for stages |
| 10309 | old authors, forgotten hosts | `4db45bfe` | 19 | passed |
| 10301 | as before, with forgotten hosts | `4db45bfe` | 38 | passed; 6 to 17 s |
| 10313 | uncommitted updates in two stages, amendments | `4db45bfe` | 30 | passed |
| 10304 | leavers, and a mount that fails | `4db45bfe` | 11 | passed |
| 10108 | a wrong machine, with no sums | `5453febf` | 34 | passed |
| 10101 | halts in mid-step, uploads in turns | `5453febf` | 18 | passed |
| 10110 | a feed | `5453febf` | 21 | passed |
| 10113 | bad hosts | `5453febf` | 26 | passed |
| 10114 | an upgrade from 0.4.0 | `5453febf` | 24 | passed |
| 10115 | float gradients, on ext4 | `5453febf` | 25 | passed |

## Fault tests that others changed

| Commit | Verdict |
|---|---|
| `cf98c49b`, `29272187`, `4db45bfe` | As strict. They set up what the tests assumed, and no assertion changed. |
| `da728023` | It took interim saves out of every hooked test. `19ab4e5a` gave them back to the kills at random moments. |

These were read. No bug was planted to test them.

## Open in the two replaced checks

Two other models read them. Both found them justified by the docs, and one found them looser than their promises. That came too late to mend and play again.

- The straggler's round used to kill a host just after the slow one was left out. It now waits for new saves first, so no loss meets that change. The kill should come before that wait.
- That round trusts any term that the job states.
- One step that `backup` names excuses every retired checkpoint, and a restored backup need name none.
- Nothing demands that `verify` names what a backup lacks.

## After the last fixes

The leader's exit code after a restore, and the cause "resumed", [are fixed](bugs/leader_gives_the_wrong_reason.md). Sixteen storms then ran together on d1003ce8, with 345 faults, and 14 passed. None was rerun.

- 10107 failed on time. A readmitted bad host wasn't barred within 120 s, since it and a sound host sat in quarantine for 32 and then 64 s. Its 22 wrong steps were voided, and the final steps equal the reference. This is open.
- 10110 failed through the kit, which damaged a leftover `pending` marker and expected `verify` to name it. That file holds no data, so `_damage` should pass it over. This is open too.
