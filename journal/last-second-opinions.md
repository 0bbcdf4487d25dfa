# Second opinions on the last fixes and changed tests

A model that had not written the code judged these. Each row is model-labelled.

| Test | As strict? | How judged |
|---|---|---|
| A held rank's trap polls `os.access` (29ad5ab3) | Yes. No assertion changed. | Ran. The test of a hung rank's stack caught two planted bugs: the innermost frame dropped, and waiting ranks named too. |
| The earlier release begins an upgrade's reference (29ad5ab3) | Yes. The old reference had other arithmetic, so it could never pass. This release computes the reference from step 2, so only the steps that old hosts trained compare the two releases. | Ran the two commands, but no storm. With integer sums, their 8 digests equalled those of 0.5.0 alone, and a new run's all differed. |
| Storms: a `revived` checkpoint (08f10535) | Stricter than its first version: no kept checkpoint may be sound, even an older one. It still doesn't demand the newest retired one, which changes no bit. | Ran. Its test caught three planted loosenings: older kept checkpoints ignored, no flag needed, and no retirement needed. |
| SIGTERM in a first step that hangs (4b522994) | **Looser, but rightly.** The case of a resumed run had passed, and is an expected failure, since its fix dropped sound steps. Both cases fail at the intended line. | Ran |
| The test that guards that slow step | **Too loose as found.** It catches the first failed fix, but passed with the second put back, since all of its steps are equally slow. | Ran. With quick steps before the slow ones, it fails with that fix and passes without. That case is now in the test (4b0302e8). |
| The five former expected failures of `tests/store/test_open_limits.py` | [A later review](more-second-opinions.md#changed-tests) ran all five. The one case that it found weakened is a test again. | Read. No other row of the earlier opinions was left unchecked. |

## Second opinions on the store and on forks
By a tester, a model, who wrote none of the code.

### No bug or no fix
| Row | Opinion | Why |
|---|---|---|
| `diff` names `carried_shares` for equal digests | Agree (read the journal only) | It compares specs too, and they differ. |
| A rotten `run.json` after a lost log | Agree (ran) | No copy is left. After the advised `prune`, `verify` and `backup` give 0. Only a second `recover` gives that advice: the first, which begins the new log, doesn't name the file. |
| A lone host that misreads | Agree (read) | It gets the answers that damage gives, and deletes nothing. |
| A restore by files that skips equal files or removes one entry; a file lost after the last commit; 0.3.0's checkpoints behind a link | Agree (read the known issues only) | The job has nothing to tell these cases by. They cost time or space. Three ordinary restores by files under a live job resumed, and lost no rewound folder. |
| A wrong fork that no note reached, with its parent gone | Agree for the fork itself; disagree for its backups (ran) | The fork has a sound one's bytes. But `backup` leaves such a copy even when the parent is in place and refuses the fork, when the copy's own note convicts it, or when the fork's note is damaged. It has the evidence then, so those can be fixed. |
| Nomic BERT's names | Agree (read the journal only) | The release that has the class loads the export. |
| The `hf` class and the `bytes` tokenizer | No opinion | I didn't read the 17 attempts or try one. It is an open bug with a loud error, and is not shown to have no fix. |

### Changed tests
| Test | As strict? | How I checked |
|---|---|---|
| A fed run without its log is recovered | Looser on purpose, and fair with the tests beside it | Ran. It fails if `recover` gives up no rows. If given-up rows excuse all others, it passes, but a new test beside it fails. Those tests missed a head that is past the last save (since fixed), and a whole backup that fails its head. |
| The two expected failures that moved to the fed runs' tests | Yes | Ran. One fails if the sweep counts a void's mark, and the other if `recover` gives up no rows. The second now backs up after more training, not straight after `recover`. |
| Many generations (a renamed call), and the sweep's stub | Yes | Read. The assertions are the same. |
| A parent that can't be written to is forked | Its rule is reversed, and it is as exact | Ran. It fails if readers leave out "can't tell". |
| A backup that the parent never knew | Looser on purpose, and fair | Ran. It fails with the same planted bug, and still wants a refusal with `--parent`. The parent has moved before that backup, so it is the case with no fix. |
| A sound run passes after its parent is deleted | Yes, stricter | Ran. It fails with the same planted bug. |
| A parent's older backup doesn't prove a fork | Stricter | Read. It is no longer expected to fail, and adds a fork of the fork. |
| Paths in the tests of branches; the unreleased frozen notes | Yes | Read the test's change, and only the list of changed frozen files. |
| Loading a tokenizer starts no thread | Not checked | |

## Second opinions on hosts and verdicts

By a model that wrote none of this code. "Ran" means on real processes, unless it names a test.

### No bug or no fix

| Row | Opinion | Why |
|---|---|---|
| A replacement needs the published model | Agree | Ran. A join without the folder gives 2 and names the option, and with that option it trains. Several of my voids went back to step 0, so the starting weights are needed late. |
| K36, losses faster than a host's share can be reloaded | Agree | Read. Some block is always missing. |
| K36, losses in bursts, and a leaver that others have no room for | Agree that it is open, not that it has no fix | Read. It costs only time. The journal rightly says that no fix was tried. |
| K47, the stalls | Agree that it stays open | Ran. On MinIO, 21 waits for a save after a kill or a stop took at most 11.2 s, and 7 rewinds at most 1.9 s. That rules out no rare stall, and I didn't try the leader's loop. |
| K47, the wait of a host with no config | Agree that it is fixed | Ran. The first fix ended that host with 75 if a spec took 17 s to read, where 0.5.0 trained. It now reads again with 60 s, and trains. |
| K49, a hang in an update | Agree | Read. The state before it is gone. Stops in steps that hung while reading rows saved every finished step (ran, in four modes). |
| K49, a hang with Python's lock, and a first step with no notice | Agree that they are open | Read. They cost only time. The first had no attempt, so the table of known rows shouldn't say that it had. With a notice of 8 s, a hung first step ended 8 to 10 s after the signal (ran), which is after a real kill would have come. |
| K59 | Agree | Ran. With steps of 0.19 s and uploads of 10 s, at most 10.4 s of steps were unsaved. With steps of 0.7 s, two steps were. The guide says so, and redone steps keep their bits. |
| K48 | No opinion | Not run. |
| A feed's function raises once in the only script | Agree | Ran the raise on one host, and the loss of the only script on three. The guide says that the job ends. Hosts without a script end within seconds, so they need a restart too. |
| A feed's slow callback; `plan` and the function's memory | Agree | Read. Neither can be known from outside the function. |
| gpt-oss's text beside a call; the harness's scene 2.5 | No opinion | Not run or read. |
| K24, rows that aren't sampled | Agree | Read. Only a whole read finds them, and a class without a fingerprint gets that. It is an open wrong answer, as in 0.5.0. |
| A start refused for one of the 16 rows logs no evidence | Agree | Ran. Changed data looks the same, and a replay names the step. |
| A disputed run of 0.3.0 refuses sound machines | Agree | Ran. The attempted fix voided a whole sound run whose rows had changed. With it undone, nothing is lost. |
| K12 on three machines, or with a newcomer | Agree | Read. The log is the sound case's. On four machines, two against two ended with 4, and `verify` gave 2 (ran). |
| A finding during an outage; three hosts on two machines | Agree | Read. The first reaches nothing that others can read. The second keeps no wrong step. |

### Changed tests

| Test | As strict? | How I know |
|---|---|---|
| The storm's wait after a failed job | Looser in one way, and rightly | Read. It now accepts a later generation in place of all hosts ending. It can't tell whether hosts that heard of the ending began it. The round with a pair still demands that all end, and the checks of bits and exit codes are unchanged. |
| The upgrade storm's reference begins in the old release | Yes | Read. The run is still compared with a reference at every step. |
| `test_ranks_rows.py` | Weaker, as its author says | Ran. Two cases became expected failures with the undoing. Dropping the comparison fails three tests, and sampling 8 rows fails a fourth. |
| `test_arrays.py` | Yes | Ran. Sampling 8 rows fails it. |
| `test_machines.py` | Yes | Read. Its change was undone. |
| `test_lost_request.py` | Yes; an expected failure became a weaker test that passes | Ran. The old 60 s fails it. The old demand could not be met. |
| The deleted test of hosts without a feed's function | Its replacements are strict | Ran. Undoing the fix fails both. The deleted one contradicted the guide. |
| `test_going_on.py`, first steps | Yes, with more cases | Ran. A halt at 80% of the notice passed them. The slow case has since got a shorter notice, which I only read. |
| `test_open_limits.py`, hangs | Yes | Read. The old case is unchanged. |

## Second opinions on forks, imports and exports, by a model that tested their fixes

| No bug or no fix | Opinion | Why |
|---|---|---|
| A wrong fork that no note reached, with its parent gone | Agree (read) | Its bytes are those of a sound fork, and a fork is promised to work without its parent. Readers say that they can't tell. |
| Nomic BERT's tensor names | Agree (ran) | transformers 5 loads the export to within 2e-6 of the run, and 4.57 has no such class. The names are a mix of two layouts, with no fused `Wqkv`, so a reader that wants the published names would miss tensors. |
| The harness's `hf` class fails on an export with `bytes` | Agree to leave it open (read) | It fails loudly, and the export's note gives the option. I have no further form to try. It is an open bug: nobody has shown that no fix exists. |

| Changed test | As strict? | Evidence |
|---|---|---|
| A parent that can't be written to is forked | Yes, for the new rule. A plain `verify` now passes where it didn't, and one that names a deleted parent now fails | Ran. It fails if the "can't tell" message is dropped, and if an unreadable named parent passes. |
| A backup that the parent never knew | No, looser on purpose, as its author says | Ran. It fails if the message is dropped. It also wants a refusal once the parent is named. The moved fork's strict expected failure remains for the gap. |
| A parent's older backup proves no fork | Stricter | Ran, with no bug planted for it. It passes now, and adds a fork of a fork and a restart. |
| A sound run passes after its parent is deleted | Stricter | Ran. It fails if the message is dropped, and wants that as the last line of stderr. |
| The test of a fork with the same spec | Yes | Read. Only a folder's path changed. |
| Three frozen runs with notes | Yes, as far as I read | Read only the list of changed files. They are of the unreleased format, and one was made again, so it proves nothing about earlier commits of this release. |
| Loading a tokenizer starts no thread | New, so nothing was loosened | I didn't run it. The script that found the bug passes now. |
| `--overwrite` removes only another model's processor (now exports step 0 first) | Yes | Read. Step 0 is the harder case. I ran the later step separately, and it keeps the processor. |
| A separator isn't hidden by made-up rows (its field is now `masked_ids`) | Stricter | Read. That name showed a bug that the earlier name hid. |

## Second opinions on the last changes

### No bug or no fix

| Row | Opinion |
|---|---|
| 13.18 still fails on its last condition | Agree; ran it. Nobody is blamed, and the codes are 1, 75, 75, 75. Thirty more steps need rows from the only process that has the function, after it raised. H8 promises an end there. I measured the danger: a second call after a checker's time-out shifted every later reward, and `verify` passed. A forked copy would share the checker's pipe, and only the user can run the script again. So I see no sound way, short of a new option by which a function declares an error harmless. The cost is real: 0.5.0 went on. The journal's link is off, since the wrong rewards are recorded in `failed_feed_is_called_again_with_stale_answers.md`. |

### Changed tests

| Test | As strict as before? |
|---|---|
| A slow first step's notice, 22 s for 32 s | Stricter. Ran: waiting only 80% of the notice fails two cases. |
| Three seeds of contradicted machines | Yes. Their first workload is back. Ran them, with no planted bug. |
| A hang with Python's lock, added to an expected failure | Yes, the old case stands. Read. |
| A separator in made-up rows | Stricter. Ran: leaving out the rows that branch fails it, and so does leaving out the check of conditions. |
| A processor under `--overwrite`, now after an export of step 0 | Yes for today's code, which no longer looks at the step. Ran: the old rule fails it. No case now begins with a trained export. |
| A silent job's amendment in `backup` | Weaker, with the undone mechanism: it wants code 75, where it wanted equal bits. The cases for a mirror and a read-only run are gone, but it asserts that the source's head is unchanged. Ran: never giving 75 fails it, and so does giving it for a backup. |
| The storms' checker excuses that 75 | Looser, but only at a step where the log had an open amendment. Read. |
| Given-up rows and `--head` | Stricter. Ran: dropping the check fails two tests. |
| Views of a lazy tensor | Two new cases could not fail, since an earlier write had loaded the shared model. That was mended, and both planted bugs now fail it. Ran. |
| A stop in the reference's call of a feed | Now a strict expected failure, since its fix gave wrong rewards and was undone. Agree. |
| New tests of `prune`, `top_k`, a backup's note, a start's time-out and an interrupted feed | Each fails with a planted bug. Ran. |
| The other new tests and expected failures | They only add. Read. |
