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
