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
| The log names every host that may have had a part | invariant 3 | `the_log_names_every_author` |
| A fleet outlives no void, rewind or end | invariants 4 and 5 | `a_fleet_outlives_only_its_leader` |
| A join, a notice, a loss or the leader's loss ends no other host's process | the table of faults | `a_change_of_hosts_ends_no_process_of_another`, by process ids |
| One paused host or process, one cut link or two racks can't stop the job | the table of faults | the rounds `pause_one`, `cut_a_link` and `cut_racks` wait for new steps before they mend |
| Joins, notices, Ctrl-C and short pauses redo no step | cluster.md | `gentle_changes_lose_no_step` |
| A store's outage is waited out | protocol.md | `a_stores_outage_is_waited_out` |
| A wrong machine is named, no sound one is, and its steps are voided | spot-checks.md | `voids.py` |
| Amendments, rewinds, `prune`, `backup`, `verify`, `replay` and `export` work as before | the guides | `amendments.py`, `restores.py`, and each command's exit code |
| Tied weights, experts, LoRA, skipped steps, and runs of 0.6.0 work | the design | `--large late`, `experts`, `lora`, and `--upgrade-from` |
| `status` counts every second that a host was alive | protocol.md | only a bound: `kept_time_is_no_more_than_has_passed` |

These are promised too, but a record of small jobs can't show them: that a change holds up no other host's passes, that only the lost
hosts' shards move, that no rebuild begins again, that no step waits for a full save, and that other jobs are no slower.
Jobs with held-out data don't take the step.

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

## Not tried

Local disks that fail or are damaged, a restore under running hosts, clouds' notices, more than six hosts, and cuts while the store is a bucket.
