# The check of replaced fault tests

A fault test may be replaced only by one as strict, and someone who didn't write the change must check it. A model that wrote none
of these changes did so, for all from 1828298e to 3ef6a173.

**How.** It read the diffs, and not only the authors' lists. It then played the old tests of restores against the new code, with a plain `recover`
wherever a start advised one, and read each failure. That found the most. It also planted bugs in the search.

## Replacements that hid a harm

| Replacement | What the old scene showed | Now |
|---|---|---|
| Dropped: partial checkpoints of a lost amendment | `recover` went on without the amendment, and never said so | fixed; `test_plain_recovery.py` |
| A void in another history: the tests passed `step=8` | a plain `recover` gave up the whole run unasked | fixed: it takes `--step 0` |
| A rewind with linked checkpoints became a `recover` | a plain `recover` undid the user's rewind | fixed |
| A void without its note: an expected failure became a passing test | the limit was wider than stated: see below | narrowed, and an expected failure again |

## Replacements that were weaker, with no harm behind them

| Replacement | Now |
|---|---|
| The test of prunes failed on its seed, and was changed to a mean over six. No list had it. | The old test was wrong: with lost answers, 31 of 174 seeded scenes fail on 0.4.0, and 34 of 176 on the new code. Each seed must again keep its rate whenever answers arrive. |
| The search's schedules lost the planted bug at an amendment, and counted any amendment as coverage. | Both are back, and the bug is found. |
| `test_reference_search.py` lost the scene in which spot checks had cleared the wrong step. | It is back, with really wrong weights. |
| `test_upgrade.py` no longer let a new host `join` a real job of an old release. No list had it. | It does, and the job must go on undisturbed. |
| Storms and the simulator spare `run.json`, whose own test only flipped a bit. | That test also cuts it short, and deletes it. |
| The storms' check believed any `interim` flag, which exempts a save from `keep`. | It demands an increment before. |

## As strict, or stricter

- Exact lists of voids and counts of generations: each void now ends just before the wrong step, and the added generation is the recheck.
- The tests of deleted functions of the search: the schedules cover rewinds. A planted bug that skips a barred host's last step is found.
- Redos that keep differing with an idle host: seed 432 gave way to a built scene, which finds the old bug when it is planted.
- `recover` in place of a start's repair, in the other scenes. Played with a plain `recover`, they differ only as documented. It may go back further than 0.4.0 did, or keep fewer records, and says so.
- The proof of 0.3.0's checkpoints, and giving a lost amendment again: both now end in a refusal, which has tests. Lost sources of an old run need that release, as the error says.
- Unproven in place of damaged, for forks: `verify` still doesn't pass them. Readers that wait for an unsettled rewind: both outcomes are tested.
- The splice test's smaller `RECENT_ENTRIES`: without it the splice is found before the planted failure.
- The storms' checks of rechecks, unproven refusals, stages and increments follow the documents. With none of those in a record, they demand what they did.
- Increments that may count as damaged in a storm: only those with a step that differs from the reference, so no right data is excused.
- Two mends of the simulator's new model of increments, judged by reading: flags come with a step's totals, as in real ranks, and a revived checkpoint is committed.
- A name for each sound machine in the storms. With one name, a storm in a bucket broke no promise on bits, but barred nobody, since that takes three machines.
- The changed tests of tracing, exports and held-out data are no fault tests, and were not judged.

Integer sums are now saved by default, with no test changed. The guess was that older kill tests now redo fewer steps. A later reading found none that does: the real hosts' config, the combinations and the one older
integer storm in CI all set an interval, which turns that default off. But none of them demanded a redo, so `tests/cluster/test_integer_redo.py` now does. A storm whose seed draws no interval does save sums, unless it is given `--no-sums`.

## The limit: a void without its note

The claim was that only a kill between the entry and the note loses it, and that any later start writes it. Both were false. A write that failed for
3 s lost it too, while the user was told of the void. And only a generation that had loaded to train wrote it later, so none did after a void that ended the job.
Every start and every collection now writes it.

What remains takes a kill or a failed write at that moment, no start or collection since, and then the restore of an older log. It is true that no evidence is
then left. But that follows from writing the entry first, and is no law: the note could come first, if readers and starts could tell it from that of a lost entry.
The run then trains on wrong weights in silence, so this is an open wrong answer, though a remote one.

## Changed when suspects stopped proving their own steps

Their author lists these. [The verdicts](#verdicts-on-the-changes-since-f4ed51a) follow.

| Test | It demanded | Now |
|---|---|---|
| `test_sound_steps_are_proven_by_a_sound_machines_recheck` | The steps' own machine settles a dispute. | `test_sound_steps_are_proven_by_a_machine_that_did_not_compute_them`: that machine is refused, and a third must then meet every old demand. |
| `test_nor_can_the_other_hosts_of_the_barred_ones_machine` | They recheck, differ, and end with no step cleared. | They wait, with the run unproven and no step added. Sound machines must still mend it. |
| `test_nothing_builds_on_the_wrong_steps_of_a_reference_that_failed` | The same machine differs twice, and finishes after a rewind. | Its second start is refused. Another machine differs, and finishes. |
| `tests/cluster/test_voiding.py`, `test_live_commands.py`, `bad_cores.py` | Hosts on the barred one's machine mend the run. | Sound hosts have other machines' names. In the tests, one still shares the bad one's. |
| The fixtures of `test_restores.py`, and one test in `test_old_views.py` | One machine goes on after a void that names nobody. | Each start has a new machine's name. No demand changed. |
| The simulator's `machines` | Hosts in doubt don't train alone. | Stricter: it goes by machine, and no contradicted machine may prove a wrong step of its own. |
| The storms' `asks_for_recover` | A copy's first `verify` may miss any file. | Stricter: only files that were never copied, of checkpoints in the copied log. |
| The storms' misreading host, with `--sums` | It is named after a join, which made it read nothing. | It is named after a cold start. Without `--sums`, nothing changed. |

## Verdicts on the changes since `f4ed51a`

A language model that wrote none of them read every change to an existing file of `tests/cluster`, `promises`, `store`, `audit` and `training`.
No fault test's seed or time-out was changed to make it pass. One replacement demands less, because the product now does less.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `test_nor_can_the_other_hosts_of_the_barred_ones_machine` | No: the rule took its behaviour back. | **Weaker.** The dropped assertion, that the wrong step 26 isn't listed as cleared, fails when put back. See below. |
| The two tests in which a step's own machine settled a dispute (`test_unproven.py`, `test_self_test.py`) | Yes. The log can't tell that machine from a bad one. | Stricter: both demand the refusal, and then the old outcome from another machine. |
| Machines' names in `test_voiding.py`, `test_live_commands.py` and `bad_cores.py` | They relied on a barred machine proving itself. | As strict. No assertion changed. |
| A new machine's name for each start in the fixtures of `test_restores.py`, and in `test_old_views.py` | Only in scenes with evidence of a wrong result. | Wider than needed, with no harm found. With one name, 58 of the 63 tests of `test_restores.py` and `test_lost_voids.py` that use no hosts still pass. The other five get the documented refusal, after a step had two results. |
| `Power.half_write` | Yes. It counted PUTs, and would now die before the entry. | As strict. |
| `test_no_follower_of_steps_shows_a_rewind_that_is_then_forgotten` | Its rewind is no longer forgotten. | As strict: a follower that doesn't wait was planted, and fails it. |
| The expected failure in `test_lost_voids.py` | It marked an open bug. | Stricter: it must pass. |
| The simulator's `machines`, and the storms' `asks_for_recover` | They were too loose. | Stricter. |
| The storms' misreading host starts cold with `--sums` | Yes. The host read nothing. | As strict. |
| `test_hosts_hold_them_through_later_saves` lost `own > 0` after its first run | Yes. Hosts change places after a killed rank. | As strict: no byte may come from the store. |
| `test_kept_memory.py` demanded that kept weights are zeroed. No list had it. | Weights are now kept on purpose. | Replaced by tests of when they are kept, and by a flipped bit in a real host's copy. |
| The void's test in `test_feeds.py` got machines' names after a time-out | Yes, as in `test_voiding.py`. | As strict. |
| `test_weights_that_changed_in_memory_reach_no_commit` first demanded that all hosts stay | Yes. A host whose memory changed is left out. | Sound: the bits are still compared, and the only sound host must stay. |
| A joiner in `test_resizes.py` may read blocks, and one host may inherit half of a lost one's, not a third | The first changed on purpose. The third was a guess, and 34% was measured. | Looser, but both are about speed. The bits are still compared. |
| `test_nothing_loads_a_voided_checkpoint` demanded that `verify` passes | A suspect's last step is now unproven even if another machine saved it. | As strict: no problems, and the exact doubt. The rule costs a recheck, and passes nothing more. |
| `test_kept_leaves.py` reads `kept_rows`; `test_stages.py` counts the quanta's bytes | The record and the memory changed. | As strict, and still exact. |
| `test_hosts_move_only_if_that_repays_before_the_next_change` loses other hosts | Its comment says that no move repays the old loss. That wasn't checked. | No fault test. The assertion is the same, and needs both outcomes. |
| Slots, `frame_of`, `Slots`, and the wider glob in `test_replay_hosts.py` | Only signatures changed. | As strict, or stricter. |

**What the weaker one shows.** A machine has erred since step 26 in a way that spot checks miss, and is barred at step 80. No other machine is there. Its other hosts used to recheck, differ, and so take back
every step's clearance. Now they wait, so nothing finds that difference. Step 79 is unproven, but the wrong checkpoints of steps 30 to 70 are not, so nothing refuses them until another machine has rechecked.
That was already so between a void and its recheck. The rule makes that time as long as the job has only one machine. A suspect could be allowed to recheck alone if only a difference counted.
This was [closed later](machines-in-doubt.md): those steps are now unproven from the evidence alone.

### Changed by that same reader

[The verdicts](#verdicts-on-those-four) follow.

| Test | Why | Now |
|---|---|---|
| The storm with a misreading host waited in vain for it to be named. | The host fell ill as a survivor, and a join then made only the joiner read the store. | Sound hosts are also killed, each time that the ill one has got through a load. It must still be named. |
| The storm of `recipes` found no held copy that was sent. | All its stops were clean, so the state came from memory. | One more round kills hosts until a step is redone. The demand is the same. |
| A host with a compute time needed a pass in that step's trace. | Passes during a load are in the load's trace, and kept leaves' in the last generation's. | Both count. The second only if the step has at least that host's rows in `kept_rows`. |
| A misfit had `model.layers = 3`. | Some jobs have three layers, so it rightly trained. | It has five. |

### Verdicts on those four

Another language model checked them, and ran each probe and mutant once. None hides a wrong step or lost data. The probes ran without the storms' background readers.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| The misreading host | Outdated. A survivor need not read the store after a join, so nothing can show its fault. All 299 steps of the failed storm had the reference's bits. | Same demand, but later: the host is named after a loss, no longer after a join. With the checks of shards' headers and blocks both removed, the storm fails, since a sound host is left out. Even then no wrong step was committed. |
| The held copy in `recipes` | Outdated. Hosts still sent blocks, but from memory, under another name. | As strict. If no host asks others for held copies, it fails with the old complaint. |
| Compute times | Yes. `compute` includes kept leaves, and passes may run during a load. | The load's trace is counted exactly. The excuse for kept leaves is **looser than needed**, since it weighs each host alone against the step's total. A step with rows `[8, 8, 8]` and 9 kept rows passes though all three traces are doctored to show no pass. The rows of such hosts should add up to at most `kept_rows` for each stage. Only reported times and rows are at stake. |
| The misfit's layers | Yes. Three jobs have three layers, and none has five. | As strict. |

The planted misreading always spoils a shard's header first, so the storm passes with only the blocks' check removed. `tests/store/test_checkpoints.py` fails on that mutant.

**What a misreading host can do while it is unnamed.** It commits and saves steps from sound memory, with the right bits.

- Two hosts fell ill one after the other, and then a sound one was killed. Both were left out two generations later, from the same checkpoint. No promise was broken.
- One stayed through a join, and then all sound hosts were killed. It called all four sound checkpoints damaged, and ended with code 3. Nothing was retired as damaged:
  new hosts went on to the reference's bits, and `verify` passed. But **its error advises a restore or `samebits rewind RUN --to 0`**, which would give up a sound run.
  That a lone host believes itself is documented and not new. Such a host can now stay unnamed for longer, and no storm aims at this case. The error should first advise `verify` from another machine. This is open.

## After doubts, directories' outages and spilled saves

Another language model, which wrote none of these changes, read every line that was removed from the tests of the cluster, store, transport, training, audit and storms.
It ran each mutant once. One check had become looser than the guide, and is mended.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `rightly_unproven` accepts a refusal for a machine in doubt. | Outdated: the guide now demands that refusal. | **Looser than needed.** It also accepted one after a bar had ended the doubt, for the authors of a result that stood, and after a recheck had agreed, for ever if no generation followed. It now accepts none of these (`tests/promises/test_doubts.py`). The six such refusals in five earlier records still pass. |
| The halving test expects two rechecks after a non-finite total. | Outdated: the sound hosts had a part in a wrong redo. | As strict. The time to find the host and the calm afterwards are the same, and the rechecks are counted exactly. It fails if hosts on trial are never acquitted, if a doubt never ends, or if the redo isn't logged. |
| The fork server's descriptors are counted when none points into `/proc`. | Yes, it could count a listing that was open for a moment. | As strict. It takes the first look at rest, and doesn't look again until the counts agree. It fails if each generation leaks one descriptor. |
| A directory that is down or hangs may take `LONGEST_OUTAGE` longer to end the job. | Outdated by the new rule. | As strict about that rule: the slack is the old one. Both fail if the wait doubles. The case of a full directory keeps its limit, and fails if that is waited for too. |
| Simulated ranks get their index among the workers. | Yes. With an idle host first, the toy model left blocks unowned. | As strict. Nothing changes where the idle hosts come last. |
| A simulated digest's complaint includes the state. | Yes. The real one has the digest, and the policy compares those texts. | As strict, and closer to real ranks. |
| A joiner that is too small causes no restart. | Outdated. | Stricter. The old demands follow a kill. |
| A joiner waits for the step's end. | The behaviour was [taken back](spot-fleet.md). | A weaker promise of time, on purpose. The wait is bounded on both sides, and still no step may be redone. |
| Kept rows excuse a pass only up to each stage's total. | It was too loose, as found above. | Stricter. |
| A barred host's cleared step is refused until a recheck, in forks too. | Outdated by a safer rule. | Stricter. Both tests still demand that a sound fork is made or passes. |
| The test of a void's unwritten note withholds the intent and the note. | Yes, it withheld nothing. | Stricter. |
| An update waits for the writer only if there is no local disk either. | Outdated. | As strict. New tests cover the disk. |
| Patched names moved in five tests of the store and audit, and one of experts. | No. | The same demands. |

### Changed by that reader

Nobody else has checked these.

- `rightly_unproven`, as above.
- Simulated users' rewinds have `reopens_voids=False`, as `samebits rewind` now writes. Seeds, limits and demands are the same.
