# Checking the fleet's step from the outside

The step was off until someone who wrote none of it had used it under faults. `python -m tests.promises --fleet` is that check.

## What is promised

| Promise | Where | What checks it |
|---|---|---|
| Every step has the reference's bits, on any hosts | brief, README 1 | `every_step_equals_the_reference`: screens, callbacks, `log`, `status`, checkpoints |
| A checkpoint counts only with a whole manifest, and no damaged one is loaded | brief, README 2 | `resumes_use_the_last_sound_checkpoint`, `the_store_holds_what_the_log_says`, `damage_is_named_and_nothing_else_is` |
| A resume on other hosts, or in lockstep, gives the same later steps | brief, README 3 | the first row, and `a_restored_run_goes_on_to_the_same_bits` |
| A step is applied by all or by none, and is committed first | brief, README 4, invariant 2 | `there_is_one_history`, `every_step_is_saved_before_the_next` |
| Nothing that was shown is lost, and nothing uncommitted is shown | protocol.md | `nothing_shown_is_lost`, `only_what_is_committed_is_shown` |
| Mismatched hosts are refused with a clear error, and hosts end with the documented codes | brief, README 5 | `hosts_end_as_documented` |
| Each leaf counts once | invariant 1 | `every_row_is_computed_once`, and the digests |
| The log names every host that may have had a part | invariant 3 | `the_log_names_every_author`, `the_log_names_whoever_knew_a_step_as_open` |
| A fleet outlives no void, rewind or end | invariants 4 and 5 | `a_fleet_outlives_only_its_leader` |
| A join, a notice, a loss or the leader's loss ends no other host's process | the table of faults | `a_change_of_hosts_ends_no_process_of_another`, by process ids |
| One paused host or process, one cut link or two racks can't stop the job | the table of faults | the rounds `pause_one`, `cut_a_link` and `cut_racks` wait for new steps before they mend |
| Joins, notices, Ctrl-C and short pauses redo no step | cluster.md | `gentle_changes_lose_no_step` |
| A store's outage is waited out | protocol.md | `a_stores_outage_is_waited_out` |
| A wrong machine is named, no sound one is, and its steps are voided | spot-checks.md | `voids.py` |
| Amendments, rewinds, `prune`, `backup`, `verify`, `replay` and `export` work as before | the guides | `amendments.py`, `restores.py`, and each command's exit code |
| Tied weights, experts, LoRA, skipped steps, and runs of 0.6.0 work | the design | `--large late`, `experts`, `lora`, and `--upgrade-from` |
| A host's disk is a checked cache, and one that fails or hangs stops no job | protocol.md | `--with lean_shapes`, with `spoil_disks`, `rot`, `--scratch` and `hang_a_disk` |
| One slow or cut path to the store can't stop the job | the design | the rounds `cut_paths` and `starve_paths` |
| Clocks need not agree | protocol.md | `--with wrong_clocks` |
| A cloud's notice ends only its host | cluster.md | the round `announce`, on mocks of all three clouds |
| What was shown outlasts a power cut under the store | README 2 | the round `lose_power` |
| `restore` works under a live job, and may be cut off | backups.md | the round `restore_live` |
| `config` has the amendments in force, and `vouch` clears no new evidence | commands.md | `the_config_has_every_amendment_that_has_begun`, `nobody_vouches_for_a_wrong_machine` |
| An output in a bucket is whole, or lacks the file that readers look for | buckets.md | `test_cut_commands.py` |
| No process keeps growing | weeks of training need it | `no_process_keeps_growing`, after the round `run_on` |
| A recycled page changes no bit | fleet-cpu.md | `--with poisoned_pages` |
| A difference that comes early, or a total in the store, is only a checked cache | protocol.md | `--with spoilt_differences`, and the round `spoil_totals` |
| A changed working copy spoils no frame that counts | protocol.md | `test_flipped_weights.py` |
| A hand-over may be cut short, and a slow owner stops nothing | the table of faults | the rounds `strike_between_pieces`, `slow_an_owner` and `join_past_a_sleeper` |
| Held-out losses are the reference's | metrics.md | the first row |
| `status` counts every second that a host was alive | protocol.md | only a bound: `kept_time_is_no_more_than_has_passed` |

These are promised too, but a record of small jobs can't show them: that a change holds up no other host's passes, that only the lost
hosts' shards move, that no rebuild begins again, that no step waits for a full save, and that other jobs are no slower.

## What ran

Four cores ran up to six storms at once, beside CI. The load was over 100, so these are no timings.

| Seed | Store | Job and rounds | Faults | Steps in fleets |
|--:|---|---|--:|--:|
| 1 | directory | tied weights, skipped steps; the leader, a cut link | 13 | 104 |
| 3 | directory | experts; pauses, racks, half the hosts, `prune`, damage, Ctrl-C, a full disk | 30 | 211 |
| 4 | directory | a wrong machine, readmitted three times | 21 | 288 |
| 5 | MinIO | amendments, aimed faults, outages, a forgotten file | 24 | 417 |
| 6 | directory | a run of 0.6.0, whose hosts are replaced | 22 | 44 |
| 7 | directory | LoRA; backups, mixed copies, damaged frozen weights | 37 | 1,526 |
| 8 | directory | bad hosts, strangers and live readers | 21 | 594 |
| 9 | ext4 | slow links; pauses, cuts, a slow host | 42 | 225 |

No step differed from the reference, except one of the wrong machine's, which was voided. No spared host's processes ended.
A storm with a wrong machine on MinIO (seed 12) was stopped unjudged, to free the cores.

## What it found

- **A flapping host was never left out** (seed 8). Only lockstep's monitor used `Stalls`. In the simulator, a host that sleeps 6 s in 7 with a
  time-out of 8 s left the fleet 15% of its speed over 80 s. With `Stalls` it keeps 50%. The default time-out hid this, since its shorter silence limit drops such a host.
- **A host that returned skipped steps in silence** (seed 3). In lockstep a new `Started` shows the gap, but a fleet stays in its generation. Now a notice names it.
- **A generation's cause didn't name the lost file** (seed 5), as it does in lockstep. Now it does.
- In seed 8, one `status` took 67 s, and by then a hung host's term of 32 s was over. The log has the term. The load is the likely cause, but that wasn't shown.

After the fixes, the round with a flapping host (seed 8) and the one with two racks (seed 3) were played again, and broke no promise.

## Wrong guesses in the check

- It first counted a gone host's two open steps from the last `steps` entry. A step is committed by its increment, and the `members` entry may queue behind that.
  So the log alone bounds this only to within a step. The simulator has the exact invariant.
- `status.generations[-1].hosts` are those that a generation began with. A fleet's present hosts are in `status.current`.

## The second check

Another model tester, who also wrote none of the step, repeated those storms and added `--hardships`. Five cores ran four to eight storms at once, so these are no timings.
The step changed meanwhile, so each group of storms names its commit. From seed 6 on, all but the long run had `--with unhurried`: slow leaves, and no opening rounds.

| Seed | Store | Job and rounds | Faults | Steps in fleets | Broken |
|--:|---|---|--:|--:|---|
| | | **At 7784cb36** | | | |
| 1 | directory | the leader, a cut link, two losses in turn | 13 | 176 | |
| 3 | directory | experts; pauses, racks, half the hosts, `prune`, damage, a full disk | 20 | 219 | |
| 4 | directory | a wrong machine: 12 voids, of 35 wrong steps | 46 | 517 | |
| 5 | MinIO | amendments, aimed faults, outages, a forgotten file | 19 | 317 | |
| 8 | directory | hosts that crash, raise or lose the store; live readers | 12 | 365 | |
| | | **Between the switch, 3a6f29f5, and be73a202** | | | |
| 6 | directory | a run of 0.6.0, whose hosts are replaced | 19 | 125 | |
| 7 | directory | LoRA; backups and a mixed copy | 26 | 542 | |
| 9 | ext4 | slow links, 11 MB of weights | 19 | 179 | |
| 12 | MinIO | a machine whose adds and updates are wrong | 2 | 91 | finding 4 |
| 13 | MinIO | experts; a wrong machine that vanishes | 12 | 140 | |
| 21 | directory | unequal hosts; a second fault at each of eight moments | 16 | 171 | |
| 22 | MinIO | the leader's path carries 5 kB a second | 1 | 24 | finding 1 |
| 22 | MinIO | paths that hold requests, hold answers or reset | 10 | 183 | finding 5 |
| 23 | directory | experts; damaged local disks, the loss of all but one | 15 | 94 | |
| 24 | directory | LoRA; `restore`, notices, a leader asleep in a commit, a limit on memory, 2 to 20% loss, 100 ms of delay | 52 | 224 | |
| 25 | directory | clocks days apart, up to 10% fast or slow, and jumping | 15 | 403 | |
| 26 | directory | local disks that fill, fail or are read-only | 34 | 118 | |
| 27 | directory | a long run with a change every 80 steps | 12 | 1,426 | finding 6 |
| 28 | ext4 | experts, unequal hosts; notices, rewinds in rebuilds and takeovers | 28 | 151 | |
| 29 | directory | local disks that hang | 8 | 152 | |
| 30 | ext4 | five power cuts, and a `restore` that is killed | 27 | 64 | |
| 33 | MinIO | half of ten hosts, and then the leader in their rebuild. Some traps weren't planted | 22 | 151 | |
| | | **At be73a202** | | | |
| 12 | MinIO | as above | 1 | 121 | finding 4 |
| 22 | MinIO | slow paths, notices | 8 | 98 | |
| 32 | directory | saved totals, second faults, damaged disks, an amendment in a change | 24 | 188 | |
| 34 | directory | 16 s of updates a step, a slow store, the leader's notice and a slow heir | 7 | 23 | |
| | | **At 5153ac30** | | | |
| 4 | directory | a wrong machine: 4 voids, of 9 wrong steps | 23 | 94 | |
| 41 | directory | experts, unequal hosts; second faults, all but one, a killed `restore`, racks, a full store | 20 | 77 | finding 5 |
| 42 | MinIO | wrong clocks; the leader, notices, amendments, an outage | 15 | 108 | finding 7 |
| | | **At 5c40f907** | | | |
| 43 | directory | unequal, lean hosts; second faults, the leader, half by notice and by kills | 11 | 90 | |
| 44 | MinIO | LoRA; a fault in a hand-over, damaged frozen weights | 9 | 28 | |
| | | **At 64e6df11** | | | |
| 45 | directory | lean hosts; the leader, a fault in a rebuild | 8 | 55 | |

In no storm did a step differ from the reference, except a wrong machine's, and those were voided.

### Findings

1. **A leader with a slow path to the store never stepped down.** Steps took 30 s in place of 2 s. Fixed: four more steps now took 49 s, with the change of leader.
2. **A lost sector of a total changed a step, and nothing noticed.** This came from reading the code, after the storm on damaged disks had passed. A total could be a mapped file, and its check was a plain sum.
   Sums are small and signed, so 3 of 2,880 sectors added up to zero. With one of them zeroed, 30 wrong steps were committed and cleared, and `verify` passed.
   Fixed: the check weighs each value by its place, and totals stay off the disk. `test_lost_sector.py` has it.
3. **A leader that woke after a takeover said that the store had lost a file.** Fixed.
4. **A machine that adds wrongly fails its own check before any spot check sees it,** and that counted as no evidence. Its earlier steps are now rechecked.
   Still open: it is never barred, so it comes back after each quarantine and stops every host for another recheck.
5. **Uploads that arrive after their increment was deleted stay for good.** The sweep takes a folder that has come back for a restore under way. Pauses and cuts cause it on a directory too. Fixed, as were 6, 7 and the damaged state file: see [fleet-store.md](fleet-store.md).
6. **A host process grew by 7 kB a step.** `tracemalloc` put 2 to 3 kB a step of a smaller job in the outbox, which kept two emptied dicts for each step. That is fixed.
   Agents grew by 1 to 2 MB in 1,100 steps, ranks by 1 MB, and open files not at all. Two host processes went from 38 or 39 threads to 52, and whether that stops wasn't shown.
7. **The time kept trusts hosts' dates.** With clocks days apart, `status` counted 225,000 s of waiting in a run of 330 s, and more kept time than had passed.
   The gap between two leaders is the difference of their dates. No step is affected.

`test_open_findings.py` has a strict expected failure for each of the others that is open. Smaller things: a damaged state file ends every host's processes, and its message blames memory and processor, not the disk.
A command that is killed at its first write to a bucket leaves an empty, hidden object.

### What these storms missed, and wrong guesses

- They all passed while the real 2B fleet livelocked on slow owners. A small job rebuilds in milliseconds. `dear_updates` and `slow_store` came from that, and were not shown to reproduce it.
- A rename broke the traps, and three storms ran without some of their conditions. Each record said so, but only at its end. `test_planting.py` now says it in two seconds.
- The check was wrong in three ways: it didn't know that `restore` brings retired checkpoints back, that a wrong increment can fail a load before its void, or that a host can join during a redo.
- The long run gave up in its ninth turn. Its guests all had one machine, which had died so often that it was left out for 256 s. Each guest now has a machine of its own, and that form has run for only two short turns.
  Its first limit of 16 MB passed the leak, which showed only in the figures. The limit is now 3 MB.

### Changed tests

| Change | As strict as before? |
|---|---|
| 1cb1b166, the wrong hosts on real processes | Yes. It adds assertions. |
| 8539ceb7 and 03e69f55, a wrong owner that has left | Not alone: a void is now required only of a wrong pass. `test_missed_hash.py` requires it of a wrong update, so together they are. |
| 8b7d913e, errors that no rounding absorbs | Yes for the leaver, which needs a wrong step. No for the joiner, which no longer errs by a last bit. With such errors it passed 4 runs of 4. |
| `test_a_lost_file_is_made_up_for…` | Stricter: the cause must name the shard. |
| 7784cb36, 8985993f | They edit no test. The first doubles a deadline of the source's. |
| 527fccfa and 61d54859, `the_log_names_every_author` | No. It allows a gone host to be dropped a step early, as the log can't tell. The simulator has the exact rule, and a planted bug for it. |
| 61d54859, missed steps | Looser only where a notice names the gap. It asks that some host was away, and not that this one was. |
| 31559ff6, d6407ab4 | Yes for lockstep. They excuse a fleet's first base, and its lack of stages. |
| 62ba082d, MinIO's pools | Stricter. But no test reaches the branch for keys that may not list uploads. |
| 391bc2de's leavers, and the planted bug that forgets a host early | Yes. |

## The third check

AdamW with the delay was allowed during these storms, and is refused again. A third model tester aimed at what was newest. The machine's load was 70 to 250, so these are no timings. All storms had `--with unhurried`, and all but seed 56 `poisoned_pages`:
a host recycles arrays from 4 kB on and overwrites each as it is freed, so a late reader gets wrong bits at once, and not once in a month.
`broad` has four matrices of 2M values. In seeds 51 and 52 they were 64 rows high, which is too few for tiles, and from seed 54 on 256.

| Seed | Commit | Store | Job and rounds | Faults | Steps in fleets | Broken |
|--:|---|---|---|--:|--:|---|
| 51 | 296a3b5e | directory | broad, unequal hosts; the leader, notices, second faults | 12 | 62 | |
| 52 | 296a3b5e | MinIO | broad, AdamW, lean hosts; the same, an amendment, a cloud's notice | 12 | 103 | |
| 53 | 296a3b5e | directory | experts, int8-max, lean hosts; half the hosts, faults in rebuilds | 15 | 77 | |
| 54 | 296a3b5e | ext4 | broad, int8-max; a power cut, faults in a commit and an apply | 13 | 49 | |
| 55 | e52fb7d7 | directory | AdamW, lean hosts; spoilt differences, saved totals and disks | 23 | 105 | |
| 56 | e52fb7d7 | directory | 16 s of updates a step; a slow owner, and then a loss | 6 | 21 | |
| 57 | 0efdb62c | directory | broad, with passes that pause; joins, pauses, a cut link | 15 | 64 | |
| 58 | a3edc833 | MinIO | broad; faults between a hand-over's pieces, joins past a sleeper, cut paths | 17 | 128 | |
| 59 | a3edc833, with held-out passes | directory | lean hosts; the leader, second faults, an amendment | 16 | 55 | |
| 60 | the same | directory | a wrong machine: 4 voids, of 5 wrong steps | 22 | 46 | finding 8 |
| 61 | f3f40b60 | directory | broad, with rebuilds in place; half the hosts, all but one | 16 | 61 | |
| 62 | c973843d, with held-out passes | ext4 | broad, unequal hosts; a full save every step | 2 | 25 | finding 9 |
| 63 | the same | directory | LoRA, AdamW, lean hosts; spoilt totals, disks and frozen weights, racks | 32 | 56 | one round found no file to damage |
| 64 | the same | MinIO | experts; three clouds' notices, an amendment, a rewind | 18 | 119 | |
| 65 | 03bd9bdb | ext4 | broad; the leader, a power cut, half by notice and by kills | 14 | 40 | |
| 60 | 03bd9bdb | directory | a wrong machine again: 6 voids, of 10 wrong steps | 22 | 45 | gave up, see finding 8 |

No step or held-out loss differed from the reference, except the wrong machine's, which were voided.

**Flips in a working copy.** A few values changed just before each of a leaf's 23 calls that read weights, in turn. The host was then killed before the leaf's last check, and without a report,
since a report has every total dropped and would hide a hole. A check saw all 23, and no step changed.
To see that this can fail, the weights that were read were taken out of the partial check. Calls 14 to 17 still passed, as a matrix's own frame follows them and has it hashed.
Call 13 then committed wrong steps, so that is the one in the tests. The first choice, 14 and 17, would have tested nothing.

**As a new user.** spot-fleet.md was followed with SmolLM2-135M on MinIO, with six steps of two rows of 2,048 tokens, `--ranks 1`, a local `--address` and a mock of AWS's notices.
The leader got a notice and was killed within it, and a third host joined. Every command worked, and a signed replay of steps 5 and 6 was equal. TensorBoard's file had each loss once.
`report --signers` refused nine changed or unsigned receipts and three wrong files of keys, each with its cause. It took two that had only been written differently.
`vouch` succeeded before a fleet's start, and during the recheck of 300 steps. The leader was then killed, the fleet went on to the reference's bits, and `verify` passed.

### Findings

8. **A machine that adds wrongly is barred only if an erring thread is the first to check its total.** The test of adding runs once, in whichever thread noticed, and the increment's upload races the one that adds.
   The machine was left out for 32 s and then 64 s, and never named. Fixed: each core is tested. In the repeat it was barred at its first wrong total, and the other host trained on.
   That storm still gave up, since its moment `pair` waits for two machines to end undecided, and asks for `status`'s page only then. The round has since learnt the new outcome: see [racy-tests.md](racy-tests.md).
9. **A joiner got no shard while every step had a full save.** Loads were evened out only just after a commit, and never by an unsaved shard.
   The storm gave up waiting for its leaver to hand over a large one, and the simulator showed this cause. The storm was not repeated on a fix.

Smaller things. The first two have been addressed since:

- Only `plan` says that a job is on the fleet's step. A start and `status` don't.
- The guide's `plan` picks TP 3 on hosts of 8 cores, and projects 16.8 s a step on 16 hosts, but 15.5 s on 15.
- During a recheck, a job that has the right settings is told that `init --fleet` has them.
- From the code: passes pause for an heir's rebuild as they do for an update, and every host is an heir.

### Changed tests

| Change | As strict as before? |
|---|---|
| The check follows `restore` | Yes. Only retired checkpoints that the entry adopts come back, and a resume must then use them. |
| A wrong increment may fail a load | Yes. It gets the rule for any damaged checkpoint, only if its step is wrong, and no step may be lost by it. |
| A join within a redo | Yes. One position replaces another. |
| A machine for each guest in `run_on` | Yes for growth, which is all that it checks. The quarantine that stopped it is documented. |
| Three machines in `test_lost_sector.py` | Yes. It compares every digest, for two more steps. |
| An empty, hidden object in `test_cut_commands.py` | No: any number of them passed, after any request. Now one of the probe's name may be left, only by a fault at the first write. |
| The same file cut only every third request of a download | No. It cuts each again. |
| The wrong joiner's "grossly" | No. It now errs in both ways. |
| `the_log_names_every_author` | No. Now each host writes down the steps that it saw open, and the log must name it in each. A record doctored by one step fails. |
| Missed steps | No. Now the log must have that very host as gone. |
| A time at the end of a step's line | Yes. Without it, such lines would go unchecked. |
| `test_a_leaver_hands_over_every_shard` | Stricter on rebuilds, but nothing bounded later moves. Now no shard may move twice to even out loads. |
| The first test of `test_passes.py` | Yes. |
| 444666ba, which deletes kept leaves | Yes, by reading the storms' and `test_faults_in_passes.py`'s changes. Only assertions on kept leaves are gone, with an excuse. |

`test_gateways.py` now reaches the branch for keys that may not list uploads.

The new check of authors failed once in its first form, on a joiner that knew a step whose record didn't name it. A new leader logs an unsaved step again and may admit a host first, which the check hadn't allowed for.
That record wasn't kept, so this cause is inferred. The check now holds a record against the hosts of its own and earlier leaders.

## The fourth check

A fourth model tester aimed at six additions, and wrote none of them. Eight shared cores ran three to six storms at once, so these are no timings.

| Promise in protocol.md or layout.md | What checks it |
|---|---|
| Without the delay, and with AdamW, the bits and all five invariants are the same | `--no-delay`, with every earlier check |
| A total has each leaf once, though parcels are lost, cut short or overtaken by a backup | `--with parcels`, and the digests |
| A slow leaf gets a backup, and the step doesn't change by it | `--with stragglers` |
| A difference from another host is only a checked cache | the same: half of the early ones never come, and some answers are late or have a flipped bit |
| A frame may be given up, and a pass whose frame is lost stops | `--with lean_shapes`, with `spoil_totals`, `spoil_disks` and `--scratch` |
| A scored step is committed only with its scores | the round `snipe_an_evaluation` |
| Shards move by their work and their owners' speed | only that no bit changes. Nothing counted those moves. |

All but seed 3 had `parcels` and `unhurried`, and held-out passes. "Late" is `stragglers`.

| Seed | Commit | Store | Delay | Job and rounds | Faults | Steps in fleets |
|--:|---|---|---|---|--:|--:|
| 103 | 76f2be3b | directory | no | three amendments, spoilt differences, cut links | 18 | 44 |
| 104 | the same | directory | yes | int8-max; a wrong machine: 4 voids, of 3 wrong steps | 16 | 33 |
| 105 | the same | directory | no | lean hosts; the leader, a rewind in a rebuild, spoilt totals | 11 | 81 |
| 106 | 7cede7d5 | directory | no | experts, int8-max, late; notices, the leader, a pause | 11 | 49 |
| 107 | 6ba344c6 | MinIO | yes | unequal hosts, late; second faults, clouds' notices, an amendment | 16 | 58 |
| 3 | the same | directory | no | amendments and aimed faults. **It gave up:** see finding 10. | 20 | 207 |
| | | | | **With frames that use the free disk, from d80dee9a on** | | |
| 108 | | directory | no | late; a wrong machine: 8 voids, of 2 wrong steps | 37 | 49 |
| 109 | | directory | yes | int8-max, lean, late; an amendment, the leader | 12 | 29 |
| 110 | | directory | yes | lean hosts; spoilt totals and disks, half the hosts | 14 | 27 |
| 111 | | directory | no | lean hosts; the leader, a cut link | 12 | 37 |
| 112 | | directory | no | lean, late; two amendments, a rewind | 16 | 12 |
| 3 | | directory | no | as above, with the mended trap | 44 | 200 |
| 113 | | directory | no | int8-max, late; three faults in held-out passes, an amendment | 7 | 12 |
| 114 | | directory | yes | lean, late; three faults in held-out passes, the leader | 7 | 18 |
| 115 | | directory | yes | lean hosts, edited to have disks of 0.1 to 2 MB; losses in turn, spoilt disks | 14 | 24 |
| 116 | | directory | yes | lean hosts; full, failing and read-only disks | 34 | 24 |
| 117 | | ext4 | no | int8-max, late; a power cut, a leader asleep in a commit, all but one, racks | 14 | 27 |
| 118 | | MinIO | no | spoilt differences; faults in a held-out pass, a rebuild and a takeover, a rewind | 11 | 35 |

That is 18 storms, 314 faults and 966 steps. No step or held-out loss differed from the reference, except a wrong machine's, and those were voided.
Ranks began the last leaf of a parcel of several 4,333 times, and ended one early 25 times. There were 290 backups of a leaf with known progress, 52 relayed differences and 348 spoilt answers.

### Findings

All three are the check's. None was the product's.

10. **No storm had ever struck a host in a fleet's held-out pass.** The trap lay only in lockstep's code, so a round that drew that moment waited in vain. Fixed, and eight such faults broke no promise.
11. **The author's seed 3 ran out of time.** Its amendment began some 70 steps ahead, and the storm waits 120 s for that, whatever a step takes. Here those steps took 82 s, with no stall.
    The limit is unchanged, so such a storm needs free cores or `unhurried`, which plans a tenth as far ahead.
12. **The author's seed 2 was rightly called empty.** Lean hosts without the delay send no early differences, by design. `stragglers` spoils the fetched ones too, and seed 112 had it on such hosts.

A wrong guess: seed 105's steps went from 1 s to 5 s just as a lean host joined. That was the end of the job's ramp, at step 25. `late` and `experts` have few parcels before it, and `spot` has no ramp.

### Changed tests

| Change | As strict as before? |
|---|---|
| 89a23a75, causes of an interim save | Looser by three documented causes. But after any amendment it also excused a save at a multiple of `checkpoint.every`. Now only an amendment of that key does. |
| 801f6910 and 826b2584, the pair, the local file and the term | Yes. A barred sound host still fails, finding no file is now a time-out, and a page is read again only if the term has changed. |
| 5fe8f0e1, the guide's two hosts | Yes. No assertion changed. |
| 4ba55f1a, the slow link's relay | Yes. It fails if a receiver acknowledges no bytes, and if only whole messages count as heard. |
| 636f52e8, the simulator's saves | Yes. It is the same write, with a fixed number of slots. |
| e15addcb, joiners without state | Yes. The mechanism is gone. |
| 5343f23e, `session` | Yes. Launchers are the test's own children, and the kernel reuses no id while its session has a process. So none that is left can be missed. |

## Not tried

- A kill by a cgroup's limit. The only cgroup to put a child in was the test machine's own supervisor's, and was left alone. `limit_memory` makes allocations fail instead, and other rounds kill single processes.
- More than ten hosts, more than 1,500 steps, and shards of a real size.
- Flips in a working copy with TP or recomputation, and pages that the kernel takes back under a shortage of memory.
- An owner's limit on incoming frames, other than as the storms met it. Nothing counted whether they did, or whether a slow owner's shards moved.
- Cuts between hosts together with cuts to the bucket, since a bucket's hosts share one network namespace.
