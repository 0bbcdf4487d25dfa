# Bugs, by mechanism

Each file says who found a bug, how it showed, its cause, its fix and its test. Paths and expected failures in it are those of its time.
The bugs of [release 0.8.0](#fixed-in-080) have a list of their own. A script sorted the others by the words in their names, and else by their tests' folders. So a bug that touches two mechanisms is under only one, and a few are misplaced.

| Mechanism | Bugs |
|---|--:|
| [Wrong results: spot checks, rechecks and verdicts](#wrong-results-spot-checks-rechecks-and-verdicts) | 144 |
| [Exports and adapters](#exports-and-adapters) | 127 |
| [Hosts, leaders and signals](#hosts-leaders-and-signals) | 83 |
| [Imports from PyTorch](#imports-from-pytorch) | 72 |
| [Amendments](#amendments) | 62 |
| [Held-out data](#held-out-data) | 59 |
| [Feeds, callbacks and dataset classes](#feeds-callbacks-and-dataset-classes) | 58 |
| [Using a model: scores, generation and the harness](#using-a-model-scores-generation-and-the-harness) | 58 |
| [Checkpoints and their deletion](#checkpoints-and-their-deletion) | 55 |
| [Forks](#forks) | 54 |
| [Backups, restores and `recover`](#backups-restores-and-recover) | 53 |
| [Replays and other audits](#replays-and-other-audits) | 48 |
| [Token files, masks and mixtures](#token-files-masks-and-mixtures) | 48 |
| [Buckets](#buckets) | 37 |
| [Tokenizers and chats](#tokenizers-and-chats) | 36 |
| [The log and the store](#the-log-and-the-store) | 34 |
| [Published and starting weights](#published-and-starting-weights) | 28 |
| [Tracing, layers and losses](#tracing-layers-and-losses) | 22 |
| [Rewinds](#rewinds) | 21 |
| [Optimizers and integer sums](#optimizers-and-integer-sums) | 14 |
| [Jobs, configs and commands](#jobs-configs-and-commands) | 12 |
| [Other bugs](#other-bugs) | 16 |

## Open, in whole or in part

[The README](../../README.md#known-issues) has today's open bugs. A case that a file calls open, and that the README lacks, is [a limit](../../docs/reference/known-issues.md) or [an earlier release's](../../docs/reference/earlier-runs.md).

- [An amendment of the step under way lost all unsaved steps](amend_of_the_next_step_throws_away_all_unsaved_steps.md)
- [A stop in a step that hung saved nothing](stop_in_a_hung_step_saves_nothing.md)
- [SIGTERM was ignored while a generation's first step hung](sigterm_is_ignored_in_a_hung_first_step.md)
- [Frequent losses without a notice can stop all progress](frequent_losses_without_a_notice_stop_all_progress.md)
- [Problems that were seen, and have no test yet](seen_without_a_test.md)
- [The hosts of a deleted run may wait 15 minutes](hosts_of_a_deleted_run_wait_as_for_an_outage.md)
- [The time kept misses a notice that nobody stated](time_kept_misses_an_unstated_notice.md)
- [The log's bytes for a step grow over weeks](log_entries_grow_over_weeks.md)
- [Checkpoints from before a link are never deleted](linked_checkpoints_are_never_deleted_after_a_move.md)
- [A step of `keep_every` never got its full checkpoint](keep_every_step_never_gets_its_full_checkpoint.md)
- [The amendment of a stopped job never got its full checkpoint](amendment_of_a_stopped_job_keeps_a_chain_for_ever.md)

## Fixed in 0.8.0

- [Amending a setting restarted the whole fleet](amending_a_setting_restarts_the_whole_fleet.md)
- [A scheduled backup deleted the checkpoint that was being restored](backup_deletes_what_is_being_restored.md)
- [A backup followed a run that had started over](backup_follows_a_run_that_has_started_over.md)
- [Three bad newcomers ended a working fleet](bad_newcomers_end_a_working_fleet.md)
- [One host whose frames failed their checks restarted the fleet for ever](bad_sender_restarts_the_fleet_for_ever.md)
- [A changed row was forgotten if the leader was lost just then](changed_rows_are_forgotten_with_their_leader.md)
- [A clean stop was taken for a crash](clean_stop_is_taken_for_a_crash.md)
- [A backup that was cut off was called damaged](cut_backup_is_called_damaged.md)
- [A cut export gave up the earlier model](cut_export_gave_up_the_earlier_model.md)
- [A follower that was cut off deposed a sound leader](cut_off_follower_deposes_a_sound_leader.md)
- [A cut upload left no model, a wrong one, or files that the same line refused](cut_upload_left_no_model.md)
- [Damage in an old chain was pinned on the sound full save after it](damage_is_pinned_on_a_later_full_save.md)
- [Judging each parameter's noise had deep LoRA jobs compute half their steps twice](deep_jobs_compute_most_steps_twice.md)
- [A leaf's two results are lost with a leader that saw them during a commit](difference_during_a_commit_dies_with_the_leader.md)
- [A link that dropped only large packets stopped lockstep](dropped_large_packets_stop_lockstep.md)
- [eval ignored a Megatron index's documents, and asked tokens for a tokenizer](eval_ignored_megatrons_documents.md)
- [A wrong total, or a leaf with two results, was forgotten with its leader](evidence_is_forgotten_with_its_leader.md)
- [An export lost the mark of its run's token files](export_loses_its_runs_token_mark.md)
- [An export replaced another program's config.json](export_replaced_another_programs_config.md)
- [Readers took weights that had changed in a temporary file](export_takes_weights_that_its_disk_has_changed.md)
- [A backup that met damage spoiled the earlier backup](failed_backup_spoils_the_earlier_one.md)
- [A file that was replaced was read by the old one's header](file_was_read_by_an_old_header.md)
- [The time to finish ignored a ramp](finish_time_ignores_the_ramp.md)
- [After new shards and a new weight, the first config was refused](first_config_is_refused_after_new_shards_and_weights.md)
- [A first result was forgotten with its leader](first_result_is_forgotten_with_its_leader.md)
- [A fleet's first shards ignored the hosts' capacities](first_shards_ignore_capacities.md)
- [A fleet's host whose uploads failed never ended](fleet_host_whose_uploads_fail_never_ends.md)
- [A fleet named no row for NaN in the data](fleet_names_no_row_for_nan_in_the_data.md)
- [`fork` and `config` forgot the run's retention](fork_and_config_forget_the_retention.md)
- [A fork by `stored_job` kept an earlier release's routers](fork_by_a_stored_job_keeps_earlier_routers.md)
- [A fork lost amended settings, and went back to held-out data that had been replaced](fork_loses_amended_settings_and_held_out_data.md)
- [A fork missed an amendment that began right after its step](fork_misses_the_amendment_at_its_step.md)
- [A fork of earlier data took later held-out files](fork_of_earlier_data_takes_later_held_out_files.md)
- [A fork with no config refused data that had moved](fork_refuses_data_that_has_moved.md)
- [A fork took changed held-out files in silence](fork_takes_changed_held_out_files.md)
- [A fork with no config kept an earlier release's flawed sums](fork_without_a_config_keeps_flawed_sums.md)
- [A fork broke the backups of an earlier release's live job](fork_writes_a_newer_format_into_its_parent.md)
- [A fork's config was refused after new shards and new weights](forks_config_is_refused_after_new_shards.md)
- [A fleet that lacked room did without hosts that it needed](full_fleet_does_without_hosts_that_it_needs.md)
- [Held-out sliding windows of a trained text passed](held_out_sliding_windows_pass.md)
- [A host that had loaded a chain to another digest went on to commit wrong steps](host_that_missed_a_digest_trains_on.md)
- [A host that returned to a full fleet hung it](host_that_returns_to_a_full_fleet_hangs_it.md)
- [A host that waited through a restore was refused](host_that_waits_through_a_restore_is_refused.md)
- [A host's own reasons to end waited for other hosts](hosts_own_reasons_to_end_wait_for_a_leader.md)
- [Hosts that start after an amendment queue at its files](hosts_queue_at_an_amendments_files.md)
- [A fork forgot that its parent's machine had failed a self-test](idle_joiner_accuses_nobody.md)
- [Restores that were paused, abandoned or mistyped](interrupted_restores_harm_the_run_or_a_later_restore.md)
- [A kill among an output's renames left no whole output](kill_among_the_renames_leaves_no_whole_output.md)
- [A rewind could not be undone if its steps' records were large](large_records_keep_a_rewind_from_being_undone.md)
- [The last host to get through a slow spell of the store is left out](last_host_out_of_a_slow_spell_is_left_out.md)
- [A late deletion took the checkpoint that had just been restored](late_deletion_takes_the_restored_checkpoint.md)
- [A paused host's old finding voided sound steps again](late_finding_voids_sound_steps.md)
- [A late manifest kept a retired chain for ever](late_manifest_keeps_a_retired_chain.md)
- [A request for weights was never answered](late_refusal_of_weights_is_lost.md)
- [With thousands of matrices, a fleet's leader drowned in reports](leader_drowns_in_reports_with_thousands_of_matrices.md)
- [A leader that lost its links one by one kept the job on the smaller side](leader_loses_its_links_one_by_one.md)
- [A leaf with two results was forgotten if the job ended during an outage](leaf_is_forgotten_in_an_outage.md)
- [A leader with a notice dropped the full save of a kept step](leaving_leader_drops_a_kept_save.md)
- [A pattern took a linked folder's files twice](linked_folder_was_read_twice.md)
- [`log --tensorboard` kept rewound steps, and froze a live job's curves](log_spoils_a_tensorboard_folder.md)
- [A leader with a lossy link left out its sound hosts](lossy_leader_blames_its_sound_hosts.md)
- [A lossy link stopped lockstep, and nobody was left out](lossy_link_stops_lockstep.md)
- [A machine that had erred by itself helped to void sound steps](machine_that_has_erred_votes_against_the_log.md)
- [Masks of other names were ignored](masks_of_other_names_were_ignored.md)
- [Masks were told by their names alone](masks_were_told_by_their_names_alone.md)
- [One long row turned the next step's gradient to noise](one_long_row_turns_the_next_gradient_to_noise.md)
- [One host of an older release kept an upgraded fleet out](one_old_host_keeps_an_upgraded_fleet_out.md)
- [One parameter's gradient was noise after a drop](one_parameters_gradient_is_noise_after_a_drop.md)
- [One lost request stalled an upload, and two throttled parts lost it](one_request_stalled_or_lost_an_upload.md)
- [One rotten file ended a run that had only one chain](one_rotten_file_ends_a_young_run.md)
- [Orderly changes restarted the whole fleet](orderly_changes_restart_the_whole_fleet.md)
- [An output in a bucket deleted a folder, and earlier versions](output_deleted_a_folder_and_old_versions.md)
- [Outputs lost their encryption](outputs_lost_their_encryption.md)
- [A packed job with experts took the slower step](packed_experts_take_the_slower_step.md)
- [A run trained on three parts of four, or on parts of two wholes](parts_were_not_known_as_a_set.md)
- [Tracing one step ended the fleet's step for good](past_trace_keeps_a_fleet_in_lockstep.md)
- [A pattern left out a table that was a folder](pattern_left_out_a_table_folder.md)
- [A paused download blocked every host with that home folder](paused_download_blocked_others.md)
- [`plan` charged for attention that packing skips, and for too few requests](plan_overprices_packing_and_undercounts_requests.md)
- [prepare sent a folder's listing with every block of text](prepare_sent_listings_to_workers.md)
- [A receipt left out the processors that had joined](receipt_omits_a_joiners_processor.md)
- [Equal replacements that came one by one were all refused](replacements_that_come_one_by_one_are_all_refused.md)
- [A replay with the hosts' config disputed a sound run](replay_disputes_a_run_whose_folder_has_grown.md)
- [A replay disputed a stored job that was given other held-out data](replay_disputes_a_stored_jobs_held_out_data.md)
- [A replay disputed the held-out losses of a run that a stored job had begun](replay_disputes_an_earlier_stored_jobs_held_out_losses.md)
- [A held-out bucket that was out of reach stopped a replay](replay_needs_the_held_out_bucket.md)
- [A wrong held-out loss got the receipt `equal`](replay_passes_a_wrong_held_out_loss.md)
- [Each retry of a restore copied the checkpoints again](restore_copies_again_at_each_retry.md)
- [Restore guessed the backup's history from the damaged run](restore_guesses_the_backups_history.md)
- [The advice for a damaged backup made it unusable](restore_has_no_way_past_a_damaged_backup.md)
- [Restore with its arguments swapped overwrote the backup](restore_with_swapped_arguments.md)
- [A checkpoint that `restore` had mended was called damaged again](restored_checkpoint_is_called_damaged_unread.md)
- [A run that named no tokenizer took another tokenizer's file](run_forgot_its_files_tokenizer.md)
- [Deleting rewound folders gave one head and seed another sample](sample_depends_on_rewound_folders.md)
- [A used scratch store scored rows that were gone](scratch_scores_rows_that_have_changed.md)
- [A second start skipped the check of the vocabulary](second_start_skipped_the_vocabulary.md)
- [A short pause cost a fleet's host all its work](short_pause_costs_a_fleets_host_all_its_work.md)
- [A fleet's slow leader stepped down only after its commit](slow_leader_finishes_its_commit_first.md)
- [One slow link set the pace of the whole fleet](slow_link_sets_the_fleets_pace.md)
- [A slow store had most hosts left out](slow_store_drops_the_fleets_hosts.md)
- [A spare leaf ends the leader](spare_leaf_ends_the_leader.md)
- [A split `generate` could be decrypted with the scratch store's secret](split_generate_is_readable_with_the_secret.md)
- [A split `generate` kept the wrong text that a lost group had shown](split_generate_keeps_a_lost_groups_wrong_text.md)
- [A leaf's spot checks held up its last frames](spot_checks_hold_up_a_leafs_last_frames.md)
- [Staged outputs and downloaded copies had no checksum](staged_copies_had_no_checksum.md)
- [A stale host took the job with its old settings](stale_host_takes_the_job_with_its_old_settings.md)
- [One stalled disk stopped the whole fleet](stalled_disk_stops_the_fleet.md)
- [A stalled fleet named its sound hosts](stalled_fleet_blames_its_sound_hosts.md)
- [`status` gave one replica's speed as its host's](status_gives_a_replicas_speed_for_a_fleets_host.md)
- [`status --check` passed jobs that took no step](status_says_training_with_no_leader_that_does.md)
- [A child's step 0 gave out its parent's unproven weights](step_0_gives_out_unproven_weights.md)
- [Steps that came again after a restore were not compared](steps_after_a_restore_are_not_compared.md)
- [A stop forgot that a spot check had differed](stop_forgets_an_unsettled_difference.md)
- [A stored graph's fork claimed rules that its nodes lacked](stored_graphs_fork_claims_the_newest_rules.md)
- [A store's outage or stall was charged to a sound host](stores_outage_is_charged_to_a_sound_host.md)
- [The swap of an output's files could lose them](swaps_of_outputs_lose_files.md)
- [A run on text read masks that its replay didn't](text_run_read_masks_that_its_replay_did_not.md)
- [A row with a tiny gradient never learned under integer sums](tiny_row_of_integer_sums_never_learns.md)
- [A run's mark was misapplied to text and tables](token_mark_missed_text_and_tables.md)
- [`train` was refused beside a fleet with `min_hosts`](train_is_refused_beside_a_fleet.md)
- [`train` waited for ever with a fleet's printed config](train_waits_for_a_fleets_min_hosts.md)
- [Two hosts of one machine counted as two readers](two_hosts_of_a_machine_agree_on_damage.md)
- [Two lossy hosts of four had the sound leader left out](two_lossy_hosts_outvote_a_sound_leader.md)
- [Restore called a run with an unreadable log another run](unreadable_log_is_called_another_run.md)
- [A file that couldn't be read was taken for absent](unreadable_was_taken_for_absent.md)
- [New hosts waited for an older release by a `min_hosts` that an amendment had lowered](upgrade_ignores_an_amended_min_hosts.md)
- [A void deleted checkpoints that may have been sound](void_deletes_sound_checkpoints.md)
- [The watchdog ended a fleet in a long forward pass](watchdog_ends_a_fleet_in_a_long_forward_pass.md)
- [Whole sets of parts were refused](whole_sets_of_parts_were_refused.md)
- [One wrong host at a resume had a sound chain called damaged](wrong_host_has_a_chain_called_damaged.md)

## Wrong results: spot checks, rechecks and verdicts

- [A sound heir was barred for its predecessor's wrong update](sound_heir_barred_for_a_wrong_owner.md)
- [Different sums for a step left the earlier steps standing](different_sums_left_earlier_steps_standing.md)
- [`amend` at a change of leader blamed another release](amend_at_a_change_of_leader_blames_another_release.md)
- [An amendment of the step after a void ended the search for wrong steps](amended_next_step_ends_the_search_for_wrong_steps.md)
- [An amendment of weights alone could leave no targets](amended_weights_skip_the_search_for_targets.md)
- [An amendment after a void was taken for a wrong step](amendment_after_a_void_is_taken_for_a_wrong_step.md)
- [An amendment a few steps ahead ended the search for wrong steps](amendment_ends_the_search_for_wrong_steps.md)
- [An auditor's core that repeats its error accused a sound run](auditors_bad_core_accuses_a_sound_run.md)
- [A backup lacked the intents of disputes and amendments](backup_drops_the_notes_of_disputes_and_amendments.md)
- [A backup erased a fork's conviction](backup_erases_a_forks_conviction.md)
- [A fork's backup in another store ignored its note](backup_in_another_store_drops_a_forks_evidence.md)
- [A bad replacement ended the search for wrong steps](bad_replacement_ends_the_search_for_wrong_steps.md)
- [A barred host outlived its failed job](barred_host_outlives_a_failed_job.md)
- [A barred machine trained under another command](barred_machine_trains_under_another_command.md)
- [A change of stage spared a wrong step its void](change_of_stage_spares_a_wrong_step_its_void.md)
- [Cleared steps were proven though the recheck differed](cleared_steps_are_proven_although_the_recheck_differed.md)
- [Sound machines didn't void the old steps of one that no check named](convicted_machines_older_step_is_called_without_suspect.md)
- [A crash just after a newcomer was barred voided sound steps](crash_after_barring_a_newcomer_voids_sound_steps.md)
- [`diff` failed equal runs after an amended setting](diff_blames_a_run_for_an_amended_setting.md)
- [A disputed run of 0.3.0 refuses the machines that could recheck it (a limit)](disputed_old_run_refuses_sound_machines.md)
- [A doubt about parts of a machine was never lifted](doubt_about_parts_of_a_machine_never_lifts.md)
- [Work from before a fault lifted the doubt](doubt_is_lifted_by_work_from_before_the_fault.md)
- [Evidence that was logged beside a full disk was lost in a restore](evidence_on_a_full_disk_is_lost_in_a_restore.md)
- [A failed self-test of release 0.3.0 was no evidence](failed_self_test_of_0_3_0_is_no_evidence.md)
- [A new machine's failed self-test was forgotten](failed_self_test_of_a_new_machine_is_forgotten.md)
- [A machine that failed its self-test kept its wrong steps](failed_self_test_voids_nothing.md)
- [A failed start made an older log forget a void](failed_start_makes_an_older_log_forget_a_void.md)
- [A faster bad machine got sound steps voided](faster_bad_machine_voids_sound_steps_and_checkpoints.md)
- [A finished search ended the job at the next bad host](finished_search_ends_the_job_at_the_next_bad_host.md)
- [A bad host was taken for a newcomer when spot checks were turned on](first_spot_checks_take_a_bad_host_for_a_newcomer.md)
- [A host that errs in its own recheck ends the job](flaky_host_in_its_own_recheck_ends_the_job.md)
- [A fork of a disputed run trusted the step's author](fork_of_a_disputed_run_trusts_the_suspected_author.md)
- [A fork wasn't told that a wrong result had voided its origin](fork_of_a_voided_checkpoint_is_not_told.md)
- [`verify` accused a sound fork after its parent's log repeated a void](fork_past_a_repeated_void_is_called_voided.md)
- [A fork that was cut off forgot its parent's bad machines](fork_that_is_cut_off_forgets_its_parents_bad_machines.md)
- [A full disk left voided checkpoints unmarked for good](full_disk_leaves_voided_checkpoints_unmarked.md)
- [A void that an older log heeds starts no search](heeded_void_drops_the_search_for_older_wrong_steps.md)
- [Holes in a fork's verdict](holes_in_a_forks_verdict.md)
- [A host that was caught with changed rows kept its wrong steps](host_caught_with_changed_rows_keeps_its_wrong_steps.md)
- [A host in doubt halted a sound job](host_in_doubt_halts_a_sound_job.md)
- [A host in doubt restarted a sound job at the end of each term](host_in_doubt_restarts_the_job_at_each_term.md)
- [A host in doubt trained with fewer than three hosts at work](host_in_doubt_trains_with_too_few_judges.md)
- [A resize cleared the steps of a kind that had had no turn](kind_that_never_had_a_turn_is_cleared.md)
- [The last steps of release 0.3.0 are cleared by other cores](last_steps_of_0_3_0_are_cleared_on_other_cores.md)
- [A loss at an update got sound hosts accused of bad memory](loss_at_an_update_blames_sound_hosts.md)
- [A machine in doubt clears itself with three hosts of its own](machine_in_doubt_clears_itself_with_three_own_hosts.md)
- [A machine's earlier recheck of its own steps went on counting](machine_that_once_rechecked_itself_keeps_its_wrong_steps_proven.md)
- [A machine whose redos were not finite was not barred](machine_whose_redos_are_not_finite_is_not_barred.md)
- [An old release's own rewind erased its dispute](old_releases_own_rewind_erases_its_dispute.md)
- [An older doubt about sound machines shielded the bad one](older_doubt_shields_the_bad_machine.md)
- [An older log misses a void that only a later checkpoint shows](older_log_misses_a_void_that_a_later_checkpoint_shows.md)
- [A log from before a void resumed from the voided checkpoint](older_log_resumes_from_a_voided_checkpoint.md)
- [An older log took up a voided checkpoint](older_log_takes_up_a_voided_checkpoint.md)
- [One failed self-test acquitted a wrong step's other authors](one_failed_self_test_acquits_the_other_authors_of_a_wrong_step.md)
- [Steps were cleared though a rank still owed their checks](owed_checks_lapse_into_cleared.md)
- [A parent's config accused its fork](parents_config_accuses_a_fork.md)
- [`readmit` proved steps that were trained in doubt](readmit_proves_the_steps_that_a_machine_spoiled.md)
- [A machine in doubt voided a sound run by itself](readmitted_bad_machine_voids_the_whole_sound_run.md)
- [A readmitted machine erred again, and nothing rechecked it](readmitted_machine_errs_again_unwatched.md)
- [A readmitted machine that is still bad proves its own steps](readmitted_machine_proves_its_own_wrong_steps.md)
- [A readmitted machine voided steps that it never computed](readmitted_machine_voids_steps_it_never_computed.md)
- [A receipt disputed a run after its step was rewound](receipt_of_a_lost_step_disputes_the_run_after_its_rewind.md)
- [A recheck was given up for good](recheck_is_given_up_for_good_while_a_file_is_away.md)
- [A bad machine with two hosts of three overruled a sound step](recheck_voids_a_sound_step_and_commits_the_wrong_one.md)
- [A recheck with a suspect never ended on a changing fleet](recheck_with_a_suspect_begins_again_at_each_change.md)
- [A recheck with nothing to compare decided a dispute](recheck_with_nothing_to_compare_decides_a_dispute.md)
- [`recover` may repeat a void or a rewind that never took effect (K8)](recover_may_repeat_a_void_that_never_took_effect.md)
- [`recover` took another history's rechecks for proof](recover_takes_another_historys_recheck_for_proof.md)
- [One differing redo voided all steps that had been trained with no spot checks](redo_voids_all_steps_trained_without_spot_checks.md)
- [The reference committed wrong steps beside another thread's replay](reference_commits_wrong_steps_beside_another_threads_replay.md)
- [`reference` ends a search for older wrong steps](reference_trains_on_top_of_steps_that_a_search_doubts.md)
- [A replay accused a fork whose repaired parent had gone on](replay_accuses_a_fork_of_a_repaired_parent_that_went_on.md)
- [A replay passed a step that one half of its cores got otherwise](replay_acquits_a_wrong_step_that_one_half_repeats.md)
- [`replay` accused a sound run for a voided checkpoint](replay_blames_a_sound_run_for_a_voided_checkpoint.md)
- [True copies of an amended run's data were said to differ](replay_of_an_amended_run_blames_moved_data.md)
- [`replay --config` blamed the moved files of an amended run](replay_with_config_blames_moved_data.md)
- [A replay with the run's own config accused it once its source had changed](replay_with_its_config_accuses_a_run_whose_source_went_on.md)
- [A restarted machine committed the very result that was disputed](restart_commits_the_very_result_that_was_disputed.md)
- [A bad host that was started again escaped its quarantine](restarted_bad_host_escapes_quarantine.md)
- [A restore accuses a sound fork of rewound steps](restore_accuses_a_sound_fork_of_rewound_steps.md)
- [A restored log forgot a failed self-test while its doubt lasted](restored_log_forgets_a_failed_self_test_while_its_doubt_lasts.md)
- [A parent's restored log proved a fork of rewound, wrong steps](restored_parent_proves_a_fork_of_rewound_wrong_steps.md)
- [A retired checkpoint outlasted a void below it](retired_checkpoint_outlasts_a_void_below_it.md)
- [`fork --step` took an unproven checkpoint after a rewind](rewind_and_fork_launder_an_unproven_checkpoint.md)
- [After the advised rewind, a sound run met its old voided try](rewind_as_advised_meets_the_old_voided_try.md)
- [A rewind during the search for older wrong steps left them cleared](rewind_during_a_search_keeps_steps_cleared.md)
- [A rewind erased a dispute of release 0.4.0](rewind_erases_the_dispute_of_an_earlier_release.md)
- [A rewind of a copy marked the original's linked checkpoints](rewind_of_a_copy_of_an_old_linked_run_voids_the_original.md)
- [A rewind to the step of an earlier void voided its checkpoint](rewind_to_an_earlier_void_voids_its_checkpoint.md)
- [A rewound step that was no longer finite was no evidence](rewound_step_that_is_now_not_finite_is_no_evidence.md)
- [A run was finished before its last recheck](run_is_called_finished_before_its_last_recheck.md)
- [A save during a void's redo started a false search](save_during_a_voids_redo_starts_a_false_search.md)
- [A script whose source had trained on accused the run](script_whose_source_trained_on_accuses_the_run.md)
- [The search for older wrong steps ended at an amendment among skipped steps](search_ends_at_an_amendment_among_skipped_steps.md)
- [The search for older wrong steps ended at skipped steps](search_ends_at_skipped_steps.md)
- [A search ended the job for lack of a second machine, though it had one](search_ends_though_a_second_machine_is_in_the_job.md)
- [A search that stopped in a gap left the earlier steps cleared](search_that_stops_in_a_gap_leaves_steps_cleared.md)
- [Under NumPy, a search waited for spot checks that never came](search_under_numpy_waits_for_checks_that_never_come.md)
- [A second bad host had the whole run voided](second_bad_host_voids_the_whole_run.md)
- [A bad machine that was left alone after a bar voided the whole sound run](second_host_of_a_barred_machine_voids_the_sound_run.md)
- [A second `recover` dropped the evidence that the first had logged](second_recover_drops_the_evidence_that_the_first_logged.md)
- [An undone `recover --step` marked its checkpoints again](second_recover_step_is_marked_voided_again.md)
- [A failed self-test is dropped after a change of `layout.isa`](self_test_after_other_kernels_is_dropped.md)
- [A short outage left voided checkpoints unmarked](short_outage_leaves_voided_checkpoints_unmarked.md)
- [A skipped entry of the parent proved its fork](skipped_entry_of_the_parent_proves_its_unproven_fork.md)
- [Skipping the last entry of a run of 0.4.0 forgot its dispute](skipping_an_old_runs_last_entry_forgets_its_dispute.md)
- [A sound fork stays unproven once its parent has taken another path](sound_fork_is_unproven_for_good_after_its_parent_moved_on.md)
- [A sound host was barred for its code of integer sums](sound_host_of_another_isa_is_barred_for_its_integer_code.md)
- [A sound newcomer turned the search for wrong steps off](sound_newcomer_turns_the_search_off.md)
- [Three leads on spot checks that did not hold](spot_check_leads_that_did_not_hold.md)
- [`status` had no word for unproven](status_says_nothing_of_an_unproven_run.md)
- [A step that was finite only at its second try was no evidence](step_that_is_finite_at_its_second_try_casts_no_doubt.md)
- [Another result after a rewind was no evidence](step_with_another_result_after_a_rewind_is_no_evidence.md)
- [Sweeps on other cores cleared a bad core's last steps](steps_of_a_bad_core_are_cleared_on_other_cores.md)
- [A fork forgot its parent's bad machines](superseding_fork_lets_a_machine_in_doubt_train_alone.md)
- [The suspect in an earlier release's dispute proved its own steps](suspect_of_an_earlier_release_proves_its_own_steps.md)
- [A thousand hosts may drown the leader or the store](suspected_limits_of_a_thousand_hosts.md)
- [The sweep marked a kept checkpoint that had a voided one's name](sweep_voids_a_kept_checkpoint_of_the_same_name.md)
- [Three hosts of one bad machine overruled a sound log](three_hosts_of_one_bad_machine_overrule_a_sound_log.md)
- [`train --hosts` started without all its hosts once another machine was barred](train_starts_without_its_hosts_after_a_bar.md)
- [A void that named no host didn't look for older wrong steps](two_host_void_never_looks_for_older_wrong_steps.md)
- [Two hosts of a bad machine outvoted a sound one](two_hosts_of_a_bad_machine_outvote_the_sound_ones.md)
- [Two machines that erred alike outvoted three](two_machines_that_err_alike_outvote_three.md)
- [A job that ended in doubt left its steps listed as cleared](undecided_search_leaves_steps_cleared.md)
- [Undoing a rewind proved a disputed run](undoing_a_rewind_proves_a_disputed_run.md)
- [An undone rewind left its chain marked as voided](undone_rewind_resumes_from_folders_marked_voided.md)
- [A parent that could not be read counted as sound](unproven_fork_passes_once_its_parent_cannot_be_read.md)
- [A second bad host that no check found had the run voided backwards](unseen_second_bad_host_voids_the_run_backwards.md)
- [A failed self-test left wrong steps, if no host had passed or spot checks were off](unwitnessed_self_test_leaves_wrong_steps.md)
- [A rewind that 0.5.0 undid left kept checkpoints voided](upgrade_remedy_leaves_kept_checkpoints_voided.md)
- [`verify` accused a run after a skip and a rewind](verify_accuses_a_run_after_a_skip_and_a_rewind.md)
- [After a void, a step was compared with a try that had been given up](void_compares_with_a_try_that_the_user_had_rewound.md)
- [A void found no checkpoint for a machine that had been away](void_finds_no_checkpoint_for_a_machine_that_came_back.md)
- [A void's note forgot generations beyond the last hundred](void_forgets_a_fork_of_over_100_generations_ago.md)
- [A void's mark looked like a restore](void_mark_looks_like_a_restore.md)
- [A void on a checkpoint near a run's end stranded the run](void_on_a_checkpoint_near_the_end_strands_the_run.md)
- [A void that landed on a checkpoint kept a barred host's older wrong steps](void_that_lands_on_a_checkpoint_keeps_wrong_steps.md)
- [A void without its note is lost in a restore](void_without_its_note_is_lost_in_a_restore.md)
- [A restore didn't use a voided checkpoint whose digest the log had again](voided_checkpoint_with_the_logs_digest_is_not_used.md)
- [No host heard of a void if its leader died at once](voided_event_is_lost_with_its_leader.md)
- [`verify` passed a fork of a voided checkpoint after a restore](voided_record_vouches_for_a_fork_after_a_take_up.md)
- [A suspect proved its own wrong step](work_stealing_lets_a_suspect_prove_its_own_wrong_step.md)
- [Wrong results that leave no evidence](wrong_results_that_leave_no_evidence.md)
- [A host's neighbour cleared its last steps](wrong_steps_of_a_host_that_left_are_cleared_by_its_neighbour.md)

## Exports and adapters

- [An adapter's export deleted the last tokenizer](adapter_export_deletes_the_last_copy_of_the_tokenizer.md)
- [An exported adapter forgot changed settings](adapter_export_forgets_model_settings.md)
- [A pass under `no_grad` kept an adapter from being exported](adapter_export_is_refused_after_a_no_grad_pass.md)
- [An exported adapter lacked a classifier's new layer](adapter_export_lacks_new_classifier_layer.md)
- [An adapter lacked the buffers of a layer that it held whole](adapter_lacks_the_buffers_of_a_trained_layer.md)
- [An adapter lacked the rows of added tokens](adapter_lacks_the_rows_of_resized_embeddings.md)
- [An adapter named a base with only some of its weights](adapter_names_a_base_that_has_only_some_of_its_weights.md)
- [An adapter named a base that it wasn't trained on](adapter_names_a_base_that_it_was_not_trained_on.md)
- [An adapter named a base with other settings](adapter_names_a_base_with_other_settings.md)
- [An adapter in a linear layer that also scales gave other results in PEFT](adapter_of_a_linear_subclass_differs_in_peft.md)
- [An adapter lacked its router's bias](adapter_of_a_run_with_bias_rate_cannot_be_loaded.md)
- [An adapter had its wrapper's names](adapter_of_a_wrapped_model_has_the_wrappers_names.md)
- [PEFT ignored the adapters of `MultiheadAttention`](adapter_of_multihead_attention_is_ignored_by_peft.md)
- [An adapter or a wrapper skipped a new run's refusals](adapter_or_wrapper_skips_the_new_run_flaws.md)
- [An adapter with its own copy of a tied embedding started wrong](adapter_with_tied_embedding_starts_wrong.md)
- [An adapter's lost pooler was drawn in silence](adapters_pooler_is_drawn_in_silence.md)
- [An amended tokenizer reached the export, but no account of the run](amended_tokenizer_is_in_no_log_but_in_the_export.md)
- [Another thread's random numbers spoiled an export](another_threads_random_numbers_spoil_export.md)
- [A bfloat16 export rounded integer buffers](bfloat16_export_rounds_integer_buffers.md)
- [A bfloat16 export rounded the router's bias](bfloat16_export_rounds_the_routers_bias.md)
- [A bfloat16 DeepSeek-V3 was refused as edited](bfloat16_export_with_a_routers_bias_is_refused_as_edited.md)
- [A built-in model's experts were exported fused](built_in_experts_are_exported_fused.md)
- [A classifier's adapter named a base with another padding token](classifiers_adapter_forgets_its_pad_token.md)
- [A continued adapter lost a layer that the first one held](continued_adapter_loses_a_layer_that_it_held.md)
- [An import's end token was dropped beside other weights](end_token_of_an_import_is_dropped_beside_weights.md)
- [`export` wrote an older step than `train --until` had confirmed](export_after_a_confirmed_until_writes_an_older_step.md)
- [An export's longer context changes a YaRN factor that follows from it](export_changes_a_derived_yarn_factor.md)
- [An export's config hid a changed activation, rotary table or hook](export_config_hides_a_changed_activation_or_rotary.md)
- [An export's config hid a patch that leaves no operation](export_config_hides_a_patched_rotary_or_a_removed_step.md)
- [A link put a private file into an export](export_copies_a_private_file_through_a_link.md)
- [An export doubled Llama 3.2's context length](export_doubles_context_length_of_llama_3_2.md)
- [An export dropped an edit that its rows missed](export_drops_an_edit_that_its_rows_dont_reach.md)
- [An export left out an embedding that was shared by hand](export_drops_an_embedding_shared_by_hand.md)
- [An export dropped the special tokens that a user gave](export_drops_the_special_tokens_that_the_model_was_given.md)
- [An export held tensors that its model hadn't](export_holds_tensors_that_its_model_hasnt.md)
- [An export in an outage of the hub lost its tokenizer](export_in_a_hub_outage_drops_the_tokenizer.md)
- [`verify --export` accused an export whose step's record was lost](export_is_accused_after_a_lost_entry.md)
- [An export was gone after a power cut](export_is_gone_after_a_power_cut.md)
- [An export lacked the buffers that `weights` left out](export_lacks_the_buffers_that_the_weights_left_out.md)
- [An export missed a very small edit](export_misses_a_very_small_edit.md)
- [An export named code that it lacked](export_names_model_code_that_it_lacks.md)
- [An export of a rewound step was called foreign](export_of_a_rewound_step_is_called_foreign.md)
- [An encoder-decoder's export lost its decoder's start token](export_of_a_seq2seq_model_loses_its_start_token.md)
- [The export of a subclass ran as its base class](export_of_a_subclass_runs_as_its_base_class.md)
- [transformers loaded a wrapped model's export with random weights](export_of_a_wrapped_transformer_loads_at_random.md)
- [The export of an edited modeling file ran as a plain Llama](export_of_an_edited_modeling_file_runs_as_plain_llama.md)
- [Compiled layers had no export](export_of_compiled_layers_loads_at_random.md)
- [A distillation's export held the teacher](export_of_distillation_holds_the_teacher.md)
- [An export could replace a script's starting weights](export_overwrites_a_scripts_starting_weights.md)
- [`export --overwrite` replaced starting weights that had moved](export_overwrites_moved_starting_weights.md)
- [`export --overwrite` replaced the run's starting weights](export_overwrites_starting_weights.md)
- [An export could replace a teacher's folder](export_overwrites_the_teachers_folder.md)
- [An export is refused if a wrapper finds the padding by its tokens](export_refuses_a_wrapper_that_finds_its_padding.md)
- [An export refused a wrapper that shifts its labels](export_refuses_a_wrapper_that_shifts_its_labels.md)
- [An export renamed the published tensors](export_renames_the_published_tensors.md)
- [An export shipped a chat template that had changed](export_ships_a_chat_template_that_has_changed.md)
- [`export` and `generate` took a tokenizer that had changed](export_ships_a_tokenizer_that_has_changed.md)
- [A reader answered for an old log](export_succeeds_on_steps_that_were_disputed_meanwhile.md)
- [An export took a penalty on the model's weights for another layer](export_takes_a_penalty_for_another_layer.md)
- [An export takes changed probabilities for a part of the loss (open)](export_takes_changed_probabilities_for_a_loss.md)
- [An export took an image's patches for the text's context](export_takes_image_patches_for_the_texts_context.md)
- [transformers couldn't load an export whose width is no multiple of its heads](export_that_transformers_cannot_load.md)
- [The harness's `hf` class fails on an export with `bytes` (open)](export_with_the_bytes_tokenizer_fails_in_hf.md)
- [An export without the index of the starting weights was silently wrong](export_without_the_weights_index_is_silently_wrong.md)
- [Exported experts stayed fused](exported_experts_stay_fused_after_save_pretrained.md)
- [Exports from two containers shared a partial file](exports_from_two_containers_share_a_partial_file.md)
- [A failed `export --overwrite` left neither model](failed_overwrite_destroys_the_earlier_model.md)
- [A fork's adapter named a base that it wasn't trained on](forked_adapter_names_the_wrong_base.md)
- [A frozen built-in model with LoRA never trains its added tokens](frozen_llama_with_lora_never_learns_added_tokens.md)
- [A frozen module under LoRA took another branch on `requires_grad`](frozen_module_under_lora_gets_other_gradients.md)
- [A Gemma in bfloat16 was refused its export](gemma_loaded_in_bfloat16_is_refused_its_export.md)
- [A hook for gradients alone cost the export its config](gradient_only_hook_costs_the_export_its_config.md)
- [Hosts that exported together lost files](hosts_that_export_together_lose_files.md)
- [An import with fewer layers had no export](import_with_fewer_layers_trains_but_cannot_be_exported.md)
- [An import's export had no `rope_theta`](imported_export_drops_the_published_rope_theta.md)
- [An import's export kept a short context length](imported_export_keeps_a_shorter_context_length.md)
- [An imported model with an adapter beside it exported garbage](imported_model_with_adapter_beside_exports_garbage.md)
- [A run gave away eight training rows](imported_run_keeps_training_rows.md)
- [LoRA trained a frozen teacher](lora_adapts_a_frozen_teacher.md)
- [LoRA froze the new head of a classifier that came through `from_torch`](lora_freezes_the_new_head_of_a_from_torch_classifier.md)
- [Under the caller's `no_grad`, LoRA's adapters never trained](lora_job_under_no_grad_never_trains_its_adapters.md)
- [`lora.layers` adapted only the frozen reference](lora_layers_adapt_the_frozen_reference_only.md)
- [LoRA on `gate_proj` and `up_proj` missed the routed experts](lora_on_gate_proj_and_up_proj_misses_the_routed_experts.md)
- [LoRA on `gate`, `up` and `down` adapted the router](lora_on_gate_up_and_down_adapts_the_router.md)
- [LoRA on the output layer was often refused](lora_on_the_output_layer_is_refused.md)
- [LoRA on tied projections ended in a traceback](lora_on_tied_projections_crashes_with_a_malformed_graph.md)
- [Under `no_grad`, a LoRA run was exported as a user's own model](lora_run_is_read_wrongly_under_no_grad.md)
- [A LoRA run of 0.5.0 couldn't be forked](lora_run_of_0_5_0_cannot_be_forked.md)
- [LoRA's default skips an LSTM's `weight_ih` and cross-attention's `in_proj_weight`](lora_skips_weights_that_are_no_linear_layers.md)
- [A module's own adapters were taken for the run's](lora_takes_a_modules_own_adapters_for_its_own.md)
- [LoRA that trained the router ignored `bias_rate`](lora_that_trains_the_router_ignores_bias_rate.md)
- [Under LoRA, a module saw its frozen parameters as trainable](lora_thaws_what_the_module_froze.md)
- [The guide's `train = ("norm")` trained one norm of five](lora_train_norm_trains_only_the_last_norm.md)
- [`lora.train` of a module trained only its bias](lora_train_of_a_head_trains_only_its_bias.md)
- [Under LoRA, a gradient flowed through `no_grad`](lora_trains_through_no_grad_of_a_frozen_model.md)
- [Made-up rows passed a prefix LM as a causal one](made_up_rows_pass_a_prefix_lm_as_causal.md)
- [Made-up rows refused the export of LayoutLM](made_up_rows_refuse_the_export_of_layoutlm.md)
- [A `mask` of numbers was refused in `torch.export`'s words](mask_of_numbers_is_refused_by_torch_export.md)
- [A metric took a layer's adapter away](metric_changes_which_layers_lora_adapts.md)
- [A multimodal export lacked its processor](multimodal_export_lacks_its_image_processor.md)
- [Muon and LoRA skipped hidden layers](muon_and_lora_skip_hidden_layers_of_own_models.md)
- [A reference that only LoRA freezes was taken for the output](new_lora_run_takes_the_reference_for_its_output.md)
- [A LoRA run of 0.2.0 with added tokens couldn't be forked](old_lora_run_cannot_be_forked.md)
- [`--overwrite` left another model's processor](overwrite_leaves_another_models_processor.md)
- [`--overwrite` left an earlier vocabulary](overwrite_leaves_the_earlier_models_vocabulary.md)
- [Own classifiers export as stock ones](own_classifiers_export_as_stock_ones.md)
- [An own model's export changed its layout if it began from weights](own_model_export_changes_its_layout.md)
- [A copied modeling file with gradient checkpointing was refused](own_modeling_file_with_gradient_checkpointing_is_refused.md)
- [An adapter with all biases and a head was refused](peft_adapter_with_biases_and_a_head_is_refused.md)
- [Inference ignored the `attention_mask` of a wrapped or edited model](peft_model_ignores_attention_mask_in_inference.md)
- [A classifier's folder was refused with the wrong advice](predict_refuses_an_exported_classifier.md)
- [A preempted script went on with a half-trained model](preempted_script_exports_a_half_trained_model.md)
- [An export's context length was one row](run_from_a_runs_weights_exports_a_context_of_one_row.md)
- [A run from an export lost its tokenizer with that folder](run_from_an_export_loses_its_tokenizer_with_that_folder.md)
- [A run without entry 0 was taken for an export](run_without_its_first_entry_loads_a_stale_export.md)
- [A script that added tokens exported the old tokenizer](script_that_adds_tokens_exports_the_old_tokenizer.md)
- [A second adapter named a base with other rotary settings](second_stage_adapter_names_a_base_with_another_rope.md)
- [A second stage's config needed the export that it began from](second_stage_config_now_needs_its_export.md)
- [A second stage forgot its context length](second_stage_export_has_the_rows_length_as_its_context.md)
- [An import's second stage lost its context length](second_stage_of_an_import_loses_its_context_length.md)
- [Patches for speed cost an export its plain config](speed_patches_cost_the_export.md)
- [A student's adapter named its teacher as its base](students_adapter_names_the_teacher_as_its_base.md)
- [A subclass that cut its positions was marked as needing its class](subclass_that_cuts_its_positions_needs_its_class.md)
- [transformers 4 missed keys of an import's export](transformers_4_misses_keys_of_an_export.md)
- [`verify` accused an adapter of release 0.2.0](verify_accuses_an_adapter_of_0_2_0.md)
- [`verify --export` called a live run damaged](verify_export_calls_a_live_run_damaged.md)
- [The exports of Whisper and TrOCR lacked their processors](whisper_export_lacks_its_processor.md)

## Hosts, leaders and signals

- [A joiner that owned nothing was passed over as an heir](empty_joiner_inherits_no_shard.md)
- [A run from someone else could bring their key](a_given_run_brings_its_givers_key.md)
- [Whoever could read a run in a bucket could steer its job](a_runs_reader_has_its_secret.md)
- [An install that went bad under a live job barred sound hosts](bad_install_on_a_live_job_bars_sound_hosts.md)
- [Bad newcomers ended a job under a new leader](bad_newcomers_end_a_job_that_waited.md)
- [With stages and the delay, a bad row cost the step before it](bad_row_in_stages_loses_the_step_before.md)
- [Bad rows got a sound host dismissed](bad_rows_leave_most_hosts_waiting_for_ever.md)
- [A bad update made NaN weights that no check found](bad_update_makes_nan_weights_that_no_check_finds.md)
- [A frozen weight that changed in memory reached a committed step](changed_frozen_weight_is_committed.md)
- [A clean stop cut the full save of a kept step short](clean_stop_cuts_the_full_save_of_keep_every_short.md)
- [Commits can queue behind a full save](commits_queue_behind_a_full_save.md)
- [A committed step that was redone as NaN was called not finite](committed_step_redone_as_nan_is_called_not_finite.md)
- [A connection that was opened after row 0 was cut for good](connection_opened_after_row_0_is_cut_and_never_remade.md)
- [Ctrl-C with `cluster.notice` lost steps](ctrl_c_with_a_stated_notice_loses_steps.md)
- [A leader that lost its hosts before the store got the whole time-out](cut_off_leader_gets_the_whole_time_out.md)
- [A base that was known to be damaged counted towards `keep`](damaged_base_counts_towards_keep.md)
- [The deadline in a cloud's notice was ignored](deadline_of_a_clouds_notice_is_ignored.md)
- [A waiting job blamed a firewall for a host that had left](firewall_advice_about_a_host_that_left.md)
- [Frames could be altered after the handshake](frames_can_be_altered_after_the_handshake.md)
- [Frequent clean leaves stopped all progress](frequent_clean_leaves_stop_all_progress.md)
- [Frequent losses without a notice can stop all progress](frequent_losses_without_a_notice_stop_all_progress.md)
- [A given time-out of 15 s was ignored](given_timeout_of_15_is_ignored.md)
- [Held sums took over three times the planned memory](held_sums_take_more_memory_than_plan_says.md)
- [A host whose key was deleted took its store for a copy](host_is_refused_for_good_after_keys_were_deleted.md)
- [A host that never joined said that nothing is saved](host_that_leaves_at_its_start_says_nothing_is_saved.md)
- [A host that started while memory was busy waited for ever](host_that_started_while_memory_was_busy_waits_for_ever.md)
- [A host with a slow link was never left out](host_with_a_slow_link_holds_up_the_job_for_ever.md)
- [A host without the right to write stayed in the job](host_without_the_right_to_write_stays_in_the_job.md)
- [The hosts of a deleted run may wait 15 minutes](hosts_of_a_deleted_run_wait_as_for_an_outage.md)
- [A huge time-out overflowed a wait](huge_timeout_overflows_a_wait.md)
- [With an idle host, a redo that kept differing was repeated for ever](idle_host_makes_a_redo_repeat_for_ever.md)
- [A job with idle hosts ended for a wrong one](idle_hosts_do_not_judge.md)
- [A job that couldn't be unpickled got no refusal](job_that_cannot_be_unpickled_gets_no_refusal.md)
- [A joiner with a little less memory stopped the job](joiner_with_a_little_less_memory_stops_the_job.md)
- [A host with slow uploads held up the job](joiner_with_a_slow_path_to_the_store_holds_up_the_job.md)
- [A joiner with a feed's function ended with the hosts that lack it](joiner_with_the_function_ends_with_those_without.md)
- [A larger host was left out for its larger uploads](larger_host_is_left_out_for_its_larger_uploads.md)
- [With integer sums, a step that wasn't finite logged made-up norms](layer_norms_of_a_non_finite_step_differ_from_the_reference.md)
- [A leader gives the wrong reason after a restore or a cut](leader_gives_the_wrong_reason.md)
- [A leader's host took more memory than `plan` said](leader_takes_more_memory_than_plan_says.md)
- [A leader with a slow path to the store held up the job](leader_with_a_slow_path_holds_up_the_job.md)
- [A newcomer was refused while the leader's mount was away](leaders_absent_mount_refuses_a_newcomer.md)
- [A leaver stayed for a minute in an outage](leaver_waits_for_a_store_that_is_down.md)
- [A leave that took a job under `min_hosts` handed nothing over](leaves_under_min_hosts_hand_nothing_over.md)
- [A lone host that misreads calls a sound run damaged](lone_host_that_misreads_calls_the_run_damaged.md)
- [A stage's only host stayed if it was slow from the start](lone_slow_host_of_a_stage_stays_if_slow_from_the_start.md)
- [`rack/17` and `rack/18` counted as one machine](machines_named_with_a_slash_and_a_number_count_as_one.md)
- [An outage was taken for a hung save](outage_trips_the_watchdog_of_a_save.md)
- [Programs for shortened rows outgrew the plan](programs_for_shortened_rows_take_more_memory_than_plan_says.md)
- [A rank that was killed before every save restarted for ever](rank_killed_before_every_save_restarts_without_bound.md)
- [A reader's malformed message ended a job](readers_malformed_hello_ends_the_job.md)
- [A redone skipped step with another loss was passed over](redo_with_another_loss_is_passed_over.md)
- [The reference broke into a job on another machine](reference_breaks_into_a_job_on_another_machine.md)
- [`reference` overflowed on a huge time-out](reference_overflows_on_a_huge_time_out.md)
- [A rescue that only some ranks made stalled the job](rescue_by_some_ranks_stalls_the_job.md)
- [A restart after a skipped step left sound steps listed as not cleared](restart_after_a_skipped_step_leaves_steps_uncleared.md)
- [A bad host escaped its quarantine if its machine had other hosts](restarted_host_beside_others_escapes_quarantine.md)
- [Restarting the one hung host ended the job](restarting_the_one_hung_host_ends_the_whole_job.md)
- [Nothing checked the rounding of the weights at a load](rounding_at_a_load_is_never_checked.md)
- [A notice cost several steps when uploads were slow](short_grace_period_costs_several_steps.md)
- [A short hang during a notice made every later save a full one](short_hang_in_a_notice_saves_every_step_in_full.md)
- [A signal between an export's renames left no model](sigterm_between_renames_leaves_no_model.md)
- [SIGTERM was ignored while a generation's first step hung](sigterm_is_ignored_in_a_hung_first_step.md)
- [Sweeps over skipped steps cleared the wrong updates before them](skipped_steps_clear_wrong_updates.md)
- [A slow last save ended the job with nothing saved](slow_but_steady_save_ends_the_job_with_nothing_saved.md)
- [A slow host in a pipeline was never left out](slow_host_in_a_pipeline_holds_up_the_job_for_ever.md)
- [A slow host in a TP group was never left out](slow_host_in_a_tp_group_is_never_left_out.md)
- [A slow host with no rows was never left out](slow_host_is_never_left_out_after_a_restart.md)
- [A sound host with the largest stage was left out](sound_host_with_the_largest_stage_is_left_out.md)
- [A job with stages waited for more hosts, though it fitted](stages_wait_for_hosts_though_the_job_fits.md)
- [A step in which a rank's rounding mode changed was kept](step_in_which_the_mode_changed_is_kept.md)
- [A stop in a step that hung saved nothing](stop_in_a_hung_step_saves_nothing.md)
- [A storm waited for hosts that had rightly gone on](storm_waits_for_hosts_that_went_on.md)
- [Sweeps under another `layout.isa` cleared the old kernels' steps](sweeps_of_other_kernels_clear_steps.md)
- [Three hosts were advised to go on with three hosts](three_hosts_are_told_to_go_on_with_three_hosts.md)
- [Three hosts on two machines can't name a bad one](three_hosts_on_two_machines_cannot_name_a_bad_one.md)
- [The time kept misses a notice that nobody stated](time_kept_misses_an_unstated_notice.md)
- [A TP degree that didn't divide left hosts out for their memory](tp_that_does_not_divide_leaves_hosts_out.md)
- [Two hanging joiners ended a working job](two_hanging_joiners_end_a_working_job.md)
- [Two hung hosts of six ended the job](two_hung_hosts_of_six_end_the_whole_job.md)
- [Two hung mounts ended the whole job](two_hung_mounts_end_the_whole_job.md)
- [A generation with no spot checks erased what each machine answers for](unchecked_generation_erases_the_marks.md)
- [The watchdog ended a load that was reading steadily](watchdog_ends_a_load_that_is_reading_steadily.md)

## Imports from PyTorch

- [Added tokens and layers of an import were unseeded](added_tokens_and_layers_of_an_import_start_unseeded.md)
- [Two readers of attention's dropout got different masks](attention_dropout_is_drawn_twice.md)
- [A model that sees the next token trained to predict it](bidirectional_model_is_taken_for_a_causal_one.md)
- [A module's branch for uint8 was skipped](branch_on_uint8_input_is_skipped.md)
- [A capture and another thread's transformers model disturb each other](capture_disturbs_another_threads_model.md)
- [The check against PyTorch sees only a few rows (open)](check_against_pytorch_sees_few_rows.md)
- [What was checked of a module depended on where its code was installed](checks_depend_on_where_code_is_installed.md)
- [A compiled module ended in a traceback](compiled_module_ends_in_a_traceback.md)
- [An imported module's counters in its class or in globals were frozen](counters_in_imported_forward_are_frozen.md)
- [Recurrent layers lost their dropout](dropout_of_lstm_and_gru_is_lost.md)
- [Freezing an imported model outlives its `Job`](earlier_jobs_change_what_the_next_freezes.md)
- [An edit for rare rows passed as an upgrade](edit_beyond_the_first_rows_passes_as_an_upgrade.md)
- [After an upgrade of PyTorch, an edit that the first rows do not show passes](edit_with_the_same_first_rows_passes_as_an_upgrade.md)
- [An edited module resumed with its old graph](edited_module_resumes_with_the_old_graph.md)
- [A module's own `train(mode)` was never called](eval_mode_set_by_train_method_is_missed.md)
- [A mask of -10000 is taken for an infinite one](finite_mask_is_taken_for_an_infinite_one.md)
- [Products outside autocast were rounded](forced_float32_is_rounded_in_bf16_runs.md)
- [A fork of an import of 0.3.0 drops new freezing](fork_of_a_030_run_drops_new_freezing.md)
- [A fork of an import lost its parent's buffers](fork_of_an_import_loses_its_parents_buffers.md)
- [A `forward` that read a file kept its first value](forward_that_reads_a_file_or_numpys_clock_is_frozen.md)
- [Freezing an imported model did nothing](freezing_an_imported_model_is_ignored.md)
- [`generate` sampled from a hidden state](generate_samples_from_a_hidden_state.md)
- [A detached part of a fused layer wasn't decayed](gradients_differ_where_the_check_cannot_look.md)
- [A published classifier with another `num_labels` was refused with advice that didn't work](head_of_another_size_is_refused_with_useless_advice.md)
- [`tie_word_embeddings` tied nothing in an import](import_ignores_the_key_that_ties_its_embeddings.md)
- [The import turned `use_cache` off, which changed the mask](import_turns_use_cache_off_and_changes_the_mask.md)
- [An imported `elu` loses small inputs, and `lerp` its end](imported_elu_and_lerp_cancel.md)
- [An imported model with missing tensors ran at random](imported_model_with_missing_tensors_runs_at_random.md)
- [Imports in two threads refused each other](imports_in_two_threads_refuse_each_other.md)
- [Keys in `text_config` changed nothing](keys_of_a_multimodal_models_text_config_are_ignored.md)
- [`l1_loss` lost its `weight`](l1_loss_weight_is_ignored.md)
- [A language model on tokens lost its own loss and its mask](language_models_own_loss_and_mask_are_dropped.md)
- [A large model with added tokens couldn't be copied](large_model_with_added_tokens_cannot_be_copied.md)
- [A large model with experts couldn't be copied](large_model_with_experts_cannot_be_copied_or_saved_in_part.md)
- [A large model's shared memory went unseen](large_models_parameters_that_share_memory_train_apart.md)
- [A large model's weights were misread in inference mode](large_models_weights_are_misread_in_inference_mode.md)
- [An unread mask passed if its first rows hid nothing](mask_is_ignored_if_the_first_rows_hide_nothing.md)
- [A masked mean with a penalty was refused](masked_mean_with_a_penalty_is_refused.md)
- [An accepted metric ended a sound run](metric_ends_a_sound_run.md)
- [A metric was lost when one of its terms had an empty mask](metric_is_lost_when_one_term_has_an_empty_mask.md)
- [A module whose `train` is a loop ended in a traceback](module_whose_train_is_a_loop_ends_in_a_traceback.md)
- [Modules that were made under `inference_mode` were refused](modules_made_under_inference_mode_are_refused.md)
- [nanoGPT's attention with dropout was refused](nanogpts_attention_with_dropout_is_refused.md)
- [A negative id wrapped in a buffer's table](negative_ids_wrap_in_a_buffers_table.md)
- [`nll_loss` of a reshaped `log_softmax`, and `xlog1py` at 0, were refused](nll_loss_of_a_view_and_xlog1py_are_refused.md)
- [A batch without weight drops its penalty](penalty_is_dropped_in_a_batch_without_weight.md)
- [A penalty shrank with a clamped sum of weights](penalty_shrinks_with_a_clamped_sum_of_weights.md)
- [An imported model's pickled weights were loaded](pickled_weights_of_an_imported_model_are_loaded.md)
- [`predict` of a ViT needed its labels](predict_of_a_vit_needs_its_labels.md)
- [A pruned Llama's run of 0.3.0 no longer resumed](pruned_llama_of_030_no_longer_resumes.md)
- [`relu` made NaN of an infinite gradient](relu_turns_infinite_gradient_into_nan.md)
- [`replay` offered to run a received folder's code](replay_offers_to_run_a_received_folders_code.md)
- [`replay --script` vouched for edited code](replay_vouches_for_edited_model_code.md)
- [An import's `rope_parameters` are ignored, or reset its base](rope_parameters_are_ignored_or_reset_the_base.md)
- [`rope_scaling` ended in a TypeError](rope_scaling_key_of_an_import_ends_in_a_traceback.md)
- [`rope_theta` was ignored beside `rope_parameters`](rope_theta_is_ignored_beside_rope_parameters.md)
- [A script with `rope_parameters` couldn't resume its run of 0.5.0](script_of_0_5_0_with_rope_parameters_cannot_resume.md)
- [A dict that a hook or another layer also held was parted from them](shared_dict_loses_a_hooks_loss_term.md)
- [A language model that doesn't shift its labels was refused](subclass_with_unshifted_labels_is_refused.md)
- [A summed term that starts at 0 was misscaled during a ramp](summed_term_that_starts_at_zero_escapes_the_ramp_check.md)
- [A teacher's weights went to the student](teachers_weights_are_renamed_into_the_student.md)
- [Gemma 3's text model started at random](text_model_of_a_multimodal_gemma_starts_at_random.md)
- [A model without a tensor that nothing reads was refused](trocr_without_its_pooler_is_refused.md)
- [A script whose key 0.3.0 ignored no longer resumes its run](unedited_scripts_of_stored_runs_no_longer_resume.md)
- [Thawing a new head of a run with LoRA passed for an upgrade](unfreezing_a_drawn_head_is_ignored_on_resume_and_fork.md)
- [Untied weights for a tied model lost a tensor](untied_weights_for_tied_import_drop_a_tensor.md)
- [Untying an imported model drew its head at random](untying_an_import_draws_its_head_at_random.md)
- [Valid modules ended in tracebacks](valid_modules_end_in_tracebacks.md)
- [What `forward` kept from its first call followed the weights](value_kept_from_the_first_call_follows_the_weights.md)
- [Values that were loaded between `from_torch` and `Job` were ignored](values_loaded_after_from_torch_are_ignored.md)
- [A ViT's folder was refused as `weights`](vits_folder_is_refused_as_weights.md)
- [`xlogy` and `sinc` had other gradients at 0](xlogy_and_sinc_have_other_gradients_at_zero.md)

## Amendments

- [Advice to amend again couldn't work for a checkpoint of 0.3.0](advice_to_amend_again_fails_for_a_checkpoint_of_0_3_0.md)
- [`amend` advised a rewind to a step that was still to come](amend_advises_a_rewind_to_a_future_step.md)
- [An amendment of an older log stranded the run](amend_before_the_catch_up_strands_the_run.md)
- [`amend` couldn't add a source to a run without a mixture](amend_cannot_add_a_source_as_it_advises.md)
- [`amend` couldn't remove a mask](amend_cannot_remove_a_mask.md)
- [`amend` crashed on a weight that NumPy had computed](amend_crashes_on_a_numpy_weight.md)
- [`amend` ended a run that `reference` was training](amend_ends_a_reference_run_and_loses_its_steps.md)
- [`amend --step` during a held-out pass or a first step cost the steps since the last checkpoint](amend_in_a_first_step_or_an_evaluation_loses_steps.md)
- [`amend --step` of a step that no rank had begun lost steps](amend_of_a_step_not_begun_loses_steps.md)
- [An amendment of the step under way lost all unsaved steps](amend_of_the_next_step_throws_away_all_unsaved_steps.md)
- [An amendment to a cleaned copy of large data kept training the old](amend_takes_cleaned_data_for_the_old.md)
- [`amend` took data that every host refused](amend_takes_data_that_every_host_refuses.md)
- [An amended batch kept the old number in `forward`](amended_batch_keeps_the_old_number_in_forward.md)
- [An amended batch passed the limit of integer sums](amended_batch_passes_the_limit_of_integer_sums.md)
- [An amended batch rescaled a summed loss](amended_batch_rescales_a_summed_loss.md)
- [Amended documents were not kept apart](amended_documents_are_not_kept_apart.md)
- [Amended `eval` settings reached the redone steps before the amendment](amended_scoring_reaches_redone_steps.md)
- [An amended TP degree ended every restart](amended_tp_ends_every_restart.md)
- [`amend` took a watchdog that no step could meet](amended_watchdog_ends_the_job.md)
- [Amending a source with a dot in its name broke the record](amending_a_dotted_source_breaks_the_record.md)
- [A weight that was amended and amended back changed later rows](amending_weights_back_changes_the_rows.md)
- [An amendment adopted a changed file that it didn't name](amendment_adopts_a_changed_source_in_silence.md)
- [The amendment of a stopped job never got its full checkpoint](amendment_of_a_stopped_job_keeps_a_chain_for_ever.md)
- [An amendment trained on a named set's tokens](amendment_trains_on_a_named_sets_tokens.md)
- [An amendment that no checkpoint had followed was lost with its entry](amendment_without_a_checkpoint_is_lost.md)
- [A failed start made an older log drop an amendment](failed_start_makes_an_older_log_drop_an_amendment.md)
- [A far-off amendment turned kept leaves off](far_off_amendment_turns_kept_leaves_off.md)
- [A host with no config failed on an amended instruction set](host_with_no_config_fails_on_an_amended_isa.md)
- [A host with no config inherited a withdrawn setting](host_without_a_config_inherits_a_withdrawn_setting.md)
- [`inspect` called a newly amended run damaged](inspect_calls_an_amended_run_damaged.md)
- [`join` with no config counted its ranks without the amendments](join_with_no_config_ignores_amended_threads.md)
- [A joiner without the amended data stopped the job](joiner_without_the_amended_data_stops_the_job.md)
- [A late `amend` ended a run past its new length](late_amend_ends_a_run_past_its_new_length.md)
- [The advice for a lost amendment that followed a rewind gave up the later steps](lost_amendment_after_a_rewind_cannot_be_given_again.md)
- [A lost amendment couldn't be given again after a wrong try](lost_amendment_cannot_be_given_again_after_one_wrong_try.md)
- [Two amendments that a live job got in a row couldn't be given again](lost_amendments_of_a_live_job_cannot_be_given_again.md)
- [A lost entry at an amendment blocked later replays](lost_entry_at_an_amendment_blocks_later_replays.md)
- [An amended run could not resume once its data had moved](moved_data_strands_an_amended_run.md)
- [An amended run's own moved shards were taken for other data](moved_shards_of_an_amended_run_are_accused.md)
- [A named set's loss depended on the host's config after `data.documents` was amended](named_set_ignores_amended_documents.md)
- [A named text kept the old tokenizer after an amendment](named_text_keeps_an_amended_tokenizer.md)
- [A new run took up a deleted run's amendment](new_run_takes_up_another_runs_amendment.md)
- [A newcomer kept the setting of an amendment that wasn't due](newcomer_keeps_a_setting_of_an_amendment_that_is_not_due.md)
- [An older log dropped an amendment in silence](older_log_drops_an_amendment_in_silence.md)
- [An older log dropped an amendment of 0.3.0 in silence](older_log_drops_an_amendment_of_0_3_0_in_silence.md)
- [One bad checkpoint at an amendment stopped every replay across it](one_bad_checkpoint_makes_amended_steps_unreplayable.md)
- [A slow `amend` undid another's confirmed settings](overlapping_amend_undoes_a_confirmed_one.md)
- [A differing redo shortly before an amendment ended the job](redo_near_an_amendment_ends_the_job.md)
- [`reference` ignored a signal at an amendment](reference_ignores_a_signal_at_an_amendment.md)
- [A run that had gone forward past an amendment couldn't be replayed](replay_refuses_an_amended_run_after_a_catch_up.md)
- [A rewind dragged an open amendment back](rewind_moves_an_amendment_of_a_killed_job.md)
- [`recover --same-amendments` takes the user's word](same_amendments_takes_the_users_word.md)
- [A setting that was valid by itself ended every host](second_trace_amendment_ends_every_host.md)
- [A second withdrawal let the withdrawn recipe commit a step](second_withdrawal_commits_a_step_with_the_withdrawn_recipe.md)
- [A short outage of the tokens' bucket ended a job at an amendment](short_bucket_outage_at_an_amendment_ends_the_job.md)
- [Skipping a damaged entry dropped a live job's amendment](skip_damaged_drops_an_amendment_in_silence.md)
- [Step 0 ignored an amended seed](step_zero_ignores_an_amended_seed.md)
- [An undone amendment of retention went on deleting checkpoints](undone_amendment_of_retention_goes_on_deleting_checkpoints.md)
- [`--withdraw` left the next step's amendment in force](withdraw_keeps_an_amendment_that_has_not_begun.md)
- [A withdrawal didn't undo a retention that 0.5.0 had followed](withdrawing_an_amendment_of_0_5_0_goes_on_deleting_checkpoints.md)
- [A withdrawn setting stayed, and got sound hosts refused](withdrawn_setting_stays_and_gets_sound_hosts_refused.md)
- [A `wsd` or `piecewise` schedule couldn't be amended to another kind](wsd_schedule_cannot_be_amended_to_another_kind.md)

## Held-out data

- [A file of only a licence barred every held-out file under it](a_file_of_only_a_licence_bars_held_out_files.md)
- [An amended token type reread the held-out file](amended_dtype_rereads_the_held_out_file.md)
- [An amended weight trained on a script's held-out set](amended_weight_trains_on_the_held_out_set.md)
- [An amendment trained on held-out files in a bucket](amendment_trains_on_held_out_files_in_a_bucket.md)
- [`data.held_out_mask=()` was refused at a mixture's restart](an_empty_held_out_mask_is_refused_in_a_mixture.md)
- [An import refused its own held-out rows for their `attention_mask`](causal_import_refuses_its_own_held_out_rows.md)
- [Changed held-out files were forgotten](changed_held_out_files_are_forgotten.md)
- [A copy of a training file could be held out](copy_of_a_training_file_is_held_out.md)
- [Ctrl-C took a held-out pass for a hang](ctrl_c_takes_a_held_out_pass_for_a_hang.md)
- [With the delay and TP, an error in the step ahead hung the held-out pass](delayed_pass_that_fails_on_one_tp_rank_hangs_the_held_out_loss.md)
- [A named set that a restart had dropped barred amendments](dropped_held_out_set_bars_amendments.md)
- [After `recover`, `eval` scored other held-out data](eval_after_recover_scores_other_held_out_data.md)
- [`eval` scored a newer checkpoint on older data](eval_pairs_new_weights_with_the_old_held_out_data.md)
- [A run's first config held out a file that an amendment trained on](first_config_holds_out_a_file_that_is_trained_on.md)
- [A run's first config brought back a held-out set whose copy it trained on](first_config_holds_out_a_named_set_whose_copy_trains.md)
- [A run of 0.1.0 couldn't be amended to hold out no files](first_releases_run_cannot_drop_its_held_out_files.md)
- [A weight that flipped during a held-out pass gave a wrong loss, which stayed in the log](flipped_weight_reaches_a_committed_held_out_loss.md)
- [A fork onto other files couldn't keep its parent's held-out rows](fork_cannot_keep_its_parents_held_out_rows.md)
- [A fork could hold out array rows that its parent had trained on](fork_holds_out_array_rows_that_its_parent_trained_on.md)
- [A fork took retyped tokens for new data](fork_holds_out_retyped_training_tokens.md)
- [A fork could hold out a token file's last rows, which its parent had trained on](fork_holds_out_the_last_rows_that_were_trained_on.md)
- [A fork could hold out arrays whose last rows its parent had trained on](fork_holds_out_the_second_part_of_a_split.md)
- [A fork took the prepared tokens of its parent's text for new data](fork_onto_prepared_text_repeats_and_holds_out_trained_rows.md)
- [Held-out files that were found by another set's move are forgotten](found_held_out_files_are_forgotten.md)
- [Frequent held-out passes let increments pile up](frequent_held_out_passes_let_increments_pile_up.md)
- [The head of a training file could be held out](head_of_a_training_file_is_held_out.md)
- [A held-out file among wrapped training files was taken](held_out_file_among_training_files_not_refused.md)
- [Held-out files that came later could be trained on](held_out_files_that_are_still_trained_on.md)
- [A training file's head was accepted as held-out data](held_out_head_of_a_training_file_is_accepted.md)
- [Held-out losses of 0.1.0 differ after an upgrade](held_out_losses_of_0_1_0_differ_after_an_upgrade.md)
- [A held-out mixture was scored on its first source alone](held_out_mixture_scores_only_its_first_source.md)
- [Held-out arrays that were also a source of the mixture were trained on](held_out_part_in_a_mixture_is_trained_on.md)
- [A held-out part of mapped arrays was trained on](held_out_part_of_mapped_arrays_is_trained_on.md)
- [Held-out rows were trained through another source](held_out_rows_are_trained_through_a_tail_or_head.md)
- [Held-out rows were trained on through a repeated file](held_out_rows_trained_through_a_repeated_file.md)
- [A named held-out set's own tokenizer wasn't pinned](held_out_sets_own_tokenizer_is_not_pinned.md)
- [Held-out slices passed when joined or padded](held_out_slices_pass_when_joined_or_padded.md)
- [Held-out text was read from another field](held_out_text_is_read_from_another_field.md)
- [Held-out text needs a tokenizer that was replaced](held_out_text_needs_a_replaced_tokenizer.md)
- [Held-out files that a restart brought follow no amendment](hosts_own_held_out_files_follow_no_amendment.md)
- [A leaver waited out a held-out pass with its steps unsaved](leaver_waits_out_a_held_out_pass_and_loses_steps.md)
- [The middle of a training file could be held out](middle_of_a_training_file_is_held_out.md)
- [A mixture's held-out file was read with a source's type](mixture_held_out_read_with_a_sources_type.md)
- [A job ended when it reached moved held-out files of an amendment](moved_held_out_files_end_an_amended_job.md)
- [An amended run could not resume once a named set had moved](moved_held_out_set_strands_an_amended_run.md)
- [After an amendment of the data, new held-out files were ignored](new_held_out_files_are_ignored_after_a_data_amendment.md)
- [A new shard was refused for its held-out rows](new_shard_blames_the_hold_out.md)
- [A 0.1.0 run that trained on its held-out rows couldn't resume](old_run_of_0_1_0_with_leaky_held_out_rows_cannot_resume.md)
- [A stored run with masked held-out rows couldn't resume](old_run_with_masked_held_out_rows_cannot_resume.md)
- [A restart held out a file that had been trained on](restart_holds_out_a_file_that_was_trained_on.md)
- [A restart's held-out files weren't checked for masks or packing](restart_scores_held_out_files_under_the_old_mask.md)
- [A script's fork held out a file that had been trained on](script_fork_holds_out_a_training_file.md)
- [A script could train on the rows that it held out](script_trains_on_its_held_out_rows.md)
- [Small or scattered held-out rows passed](small_or_scattered_held_out_rows_pass.md)
- [A long held-out pass ended the job](sound_held_out_pass_longer_than_the_watchdog_ends_the_job.md)
- [A start with no config adopted a cut held-out file](start_with_no_config_adopts_a_cut_held_out_file.md)
- [`stored_job` dropped the run's held-out data](stored_job_drops_the_runs_held_out_data.md)
- [The tail of a training file could be held out](tail_of_a_training_file_is_held_out.md)
- [Unchanged held-out files were called changed](unchanged_held_out_files_are_called_changed.md)

## Feeds, callbacks and dataset classes

- [A feed that raised `CancelledError` ended its job uncleanly](cancelled_feed_ends_the_job_uncleanly.md)
- [A class that waits for a thread which reads another class hung](dataset_that_reads_in_threads_hangs.md)
- [A dataset whose records point back at it hung the ranks](dataset_whose_records_point_back_at_it_hangs.md)
- [A fed run's export was compared on placeholders](export_of_a_fed_run_is_compared_on_placeholder_rows.md)
- [A failed feed was called again, with stale answers](failed_feed_is_called_again_with_stale_answers.md)
- [A fed job leaves a sound host out, and blames its memory](fed_job_leaves_a_host_out_for_its_memory.md)
- [A feed can't read prompts from a bucket](feed_cannot_read_prompts_from_a_bucket.md)
- [A feed couldn't terminate its checker](feed_cannot_terminate_its_checker.md)
- [A feed couldn't use a loaded model](feed_cannot_use_a_loaded_reference_model.md)
- [A feed couldn't use its module's pool of threads](feed_cannot_use_its_modules_thread_pool.md)
- [A feed differed from the script in its fork](feed_differs_from_the_script_in_its_fork.md)
- [A feed failed on an unrelated broken pipe](feed_fails_on_an_unrelated_broken_pipe.md)
- [A feed hung in a parallel tokenizer](feed_hangs_in_a_parallel_tokenizer.md)
- [A feed was asked again after its checker had been killed](feed_is_asked_again_after_its_checker_was_killed.md)
- [A feed lost what it wrote to the script's file](feed_loses_what_it_writes_to_the_scripts_file.md)
- [A feed lost what the script had set in a module](feed_loses_what_the_script_set_in_a_module.md)
- [A feed with a process pool hung](feed_with_a_process_pool_hangs.md)
- [A feed with its own handler counted a killed checker](feed_with_its_own_handler_counts_a_killed_checker.md)
- [A feed's reward model got one thread](feeds_reward_model_gets_one_thread.md)
- [A class's new fingerprint trained under the old one](fingerprint_changed_after_the_spec_was_read.md)
- [A hung callback stalled a fed job for ever](hung_callback_stalls_a_fed_job_for_ever.md)
- [Integer sums never learnt from sparse rewards](integer_sums_never_learn_from_sparse_rewards.md)
- [An interrupted call shifted the rewards of its process's next job](interrupted_call_shifts_later_rewards.md)
- [An interrupted feed was called again, with stale answers](interrupted_feed_is_called_again_with_stale_answers.md)
- [Making a job started threads, so its dataset had to pickle](job_starts_threads_so_a_dataset_must_pickle.md)
- [A killed fork server gave code 2 if the dataset couldn't be pickled](killed_fork_server_ends_a_job_whose_dataset_cannot_be_pickled.md)
- [The leave of a feed's caller is logged with the wrong cause](leave_of_a_feeds_caller_is_logged_with_the_wrong_cause.md)
- [Leaves of other hosts starved a fed job](leaves_of_other_hosts_starve_a_fed_job.md)
- [An old failure of a feed ended the job at a later leave](old_failure_of_a_feed_ends_the_job_at_a_later_leave.md)
- [One killed rank restarted a long feed again and again](one_killed_rank_restarts_a_long_feed_again_and_again.md)
- [A pairwise reward model saturates in every step](pairwise_reward_model_saturates_in_every_step.md)
- [`plan` left out a feed's sampler](plan_leaves_out_a_feeds_memory.md)
- [A preemption spoiled a feed's rewards](preemption_spoils_a_feeds_rewards.md)
- [Forked ranks lost a dataset's setting](ranks_lose_a_datasets_setting_unnoticed.md)
- [Ranks lost what a script had set on a dataset's class or module](ranks_lose_what_the_script_set_on_a_datasets_module.md)
- [Ranks shared the offset of a dataset's open file](ranks_share_a_datasets_file_offset.md)
- [Ranks shared a dataset's buffer](ranks_share_a_datasets_read_buffer.md)
- [Ranks shared a dataset's scratch file](ranks_share_a_datasets_scratch_file.md)
- [A feed's lost rows failed `verify` and every `backup` for good](recover_of_a_feed_logs_a_step_whose_rows_are_gone.md)
- [The reference ignored a stop during a feed's call](reference_ignores_a_stop_in_a_feeds_call.md)
- [A replay trusts a feed's stored rows](replay_trusts_a_feeds_stored_rows.md)
- [Fixes to `score` and `generate` took in losses that had been right](score_of_multi_token_and_reward_models_regressed.md)
- [`score` refused a policy with a reward](score_refuses_a_policy_with_a_reward_field.md)
- [`score` took rows for prompts and answers](score_takes_a_datasets_rows_for_prompts_and_answers.md)
- [A stop signal to only a feed's calling rank stalled the job](signal_to_a_feeds_calling_rank_stalls_the_job.md)
- [SIGTERM waited for a callback in native code](sigterm_is_ignored_while_a_callback_waits_in_native_code.md)
- [SIGTERM was lost after a callback ran an event loop](sigterm_is_lost_after_a_callback_ran_an_event_loop.md)
- [A slow callback ended a fed job](slow_callback_ends_a_fed_job.md)
- [A slow `on_step` missed steps when one of `train`'s hosts came back](slow_callback_misses_steps_when_a_host_returns.md)
- [A slow feed ended its host at the first try](slow_feed_ends_its_host_at_the_first_try.md)
- [Sound hosts were blamed when a feed's function failed](sound_hosts_are_blamed_when_a_feeds_function_fails.md)
- [A stated fingerprint hides changed rows](stated_fingerprint_hides_changed_rows.md)
- [A stop hung a feed with a pool of processes](stop_hangs_a_feed_with_a_process_pool.md)
- [A stop in a feed's call trusted a chain that had lost a file](stop_in_a_feeds_call_trusts_a_broken_chain.md)
- [A stop of a fed job commits a step that it doesn't save](stop_of_a_fed_job_commits_a_step_that_it_does_not_save.md)
- [A dataset that turned flush-to-zero on changed the bits](subnormal_flushing_that_a_dataset_turns_on_goes_unnoticed.md)
- [A dataset whose rows depend on its threads was refused](torch_dataset_is_refused_for_its_thread_count.md)
- [An unrelated socket broke some datasets in memory](unrelated_socket_breaks_an_in_memory_dataset.md)

## Using a model: scores, generation and the harness

- [The built-in Llama ignored an `attention_mask`](built_in_llama_ignores_an_attention_mask.md)
- [A student generated at its distillation's temperature](distilled_student_generates_at_the_distillation_temperature.md)
- [An edited causal model refused padding at a row's end](edited_causal_model_refuses_padding_at_the_end.md)
- [`eval` and `log --parents` gave no advice that works](eval_and_log_give_no_advice_that_works.md)
- [`eval` crashed or hung with the run and its tokens in buckets](eval_crashes_with_run_and_tokens_in_a_bucket.md)
- [Inference ignored a mask that training had lacked](eval_ignores_a_mask_that_training_lacked.md)
- [`eval` ignored `--mask` if it got no files](eval_ignores_a_mask_with_no_files.md)
- [The audit guide left out a code 75](eval_of_a_step_pruned_meanwhile_gives_75.md)
- [`eval` of files cut an earlier run's documents by the new rule](eval_of_files_cuts_an_old_runs_documents_otherwise.md)
- [`eval` of a script's run crossed documents](eval_of_script_run_crosses_documents.md)
- [Five families no longer generated past their training rows](families_with_whole_rotary_heads_stop_at_their_rows.md)
- [`generate` dropped the model's own part of attention's `documents`](generate_drops_a_fixed_part_of_the_attention_mask.md)
- [A completion was all U+FFFD after some prompts](generate_garbles_text_after_non_ascii_prompt.md)
- [Generation dropped masks that the model makes from its tokens](generation_drops_masks_made_from_tokens.md)
- [Generation guessed an imported model's window](generation_guesses_the_attention_window.md)
- [The harness's cache ignored a run's own end tokens](harness_cache_ignores_the_runs_own_end_tokens.md)
- [The harness's cache gave another imported folder's scores](harness_cache_is_stale_for_an_imported_folder.md)
- [The harness's cache gave an earlier step's scores](harness_cache_reports_old_scores_under_a_new_digest.md)
- [`enable_thinking` ended in a TypeError](harness_cannot_turn_thinking_off.md)
- [`--trust_remote_code` ended in a TypeError](harness_crashes_on_its_trust_remote_code_option.md)
- [The harness cut an import's questions at 1,024 tokens](harness_cuts_an_imported_models_questions_at_1024_tokens.md)
- [An answer without tokens scored 0.0](harness_gives_an_answer_without_tokens_a_perfect_score.md)
- [The harness ignored YaRN's context length](harness_ignores_a_runs_longer_context.md)
- [The harness ignored a model's repetition penalty](harness_ignores_the_models_repetition_penalty.md)
- [The harness needed the base model's folder](harness_needs_the_base_models_folder.md)
- [Scores depended on the day](harness_results_depend_on_the_day.md)
- [The harness sampled a greedy task](harness_samples_a_greedy_task_at_the_models_temperature.md)
- [A hybrid with an `attention_mask` couldn't generate](hybrid_trained_with_an_attention_mask_cannot_generate.md)
- [An import of 0.3.0 can still drop a field that its training lacked](import_of_030_ignores_an_argument.md)
- [Inference ignored `token_type_ids` that training had lacked](inference_ignores_token_types.md)
- [Inference answered with a frozen reference](inference_runs_the_frozen_reference.md)
- [An import that trained with an `attention_mask` scored no list or file](language_models_lose_score_or_generate.md)
- [A loaded model mixed up programs between threads](loaded_model_gives_wrong_loss_after_threads.md)
- [Long texts followed `layer_types` that the model ignores](long_texts_follow_layer_types_that_the_model_ignores.md)
- [Two masks that count were dropped in inference](masks_that_count_are_now_dropped_in_inference.md)
- [A metric decided what `predict` returns](metric_takes_over_predict.md)
- [A module with `**kwargs` refuses a mask that it would ignore](module_with_kwargs_refuses_a_mask.md)
- [An earlier script's run couldn't evaluate its own packed rows](old_own_model_cannot_score_its_tokens.md)
- [An old run predicted at its loss's temperature](old_run_predicts_scaled_logits.md)
- [A registered attention function generated past its rows](own_attention_function_generates_past_its_rows.md)
- [A patched model generated past its rows](patched_model_generates_past_its_rows_without_the_patch.md)
- [A policy sampled at its temperature's square](policy_with_a_temperature_samples_at_its_square.md)
- [`evaluate` ignored `position_ids` that start again](position_ids_are_checked_unevenly.md)
- [`predict` dropped the axis of rows of one token](predict_drops_the_axis_of_rows_of_one_token.md)
- [`predict` ignored packed documents](predict_ignores_packed_documents.md)
- [A published model that transformers loads still refused some rows](predict_of_a_published_import_takes_one_length.md)
- [`predict` returned another tensor than the loss gets](predict_returns_another_tensor_than_the_loss_gets.md)
- [A published Qwen3.5 kept to its training length](published_qwen3_5_generates_only_to_its_training_length.md)
- [A score counted prompts and padding](score_and_perplexity_count_masked_tokens.md)
- [A score counted masked targets after `where(mask, losses, zeros_like(losses))`](score_counts_masked_targets_after_where_zeros_like.md)
- [`score` gave the likelihood of a teacher's tokens](score_gives_the_likelihood_of_a_teachers_tokens.md)
- [`score` hid the prompt from a model whose attention reads `mask`](score_hides_the_prompt_from_attention.md)
- [`score` was off by one token for a model that makes its own targets](score_is_off_by_one_if_the_model_shifts_its_own_targets.md)
- [`score` took an auxiliary cross-entropy for the likelihood](score_takes_an_auxiliary_cross_entropy_for_the_likelihood.md)
- [`score` took one pair for two texts](score_takes_one_pair_for_two_texts.md)
- [A soft term before the cross-entropy reaches inference](soft_term_before_the_cross_entropy_reaches_inference.md)
- [A stopped evaluation kept nothing](stopped_harness_keeps_nothing_in_its_cache.md)
- [Inference dropped a field that a module takes, if training had lacked it](wrapped_transformer_ignores_padding_in_inference.md)

## Checkpoints and their deletion

- [A bad sector in the last checkpoint wedged the run](bad_sector_in_last_checkpoint_wedges_run.md)
- [A copy whose checkpoints were a link deleted the original's](copy_with_linked_checkpoints_deletes_the_originals.md)
- [A gateway that cut long replies got sound checkpoints called damaged](cut_downloads_condemn_sound_checkpoints.md)
- [A damaged increment keeps the files of later generations](damaged_increment_keeps_later_generations.md)
- [`train --until` an earlier step called a missing checkpoint saved](earlier_until_calls_a_missing_checkpoint_saved.md)
- [Early saves deleted the checkpoints before a failure](early_saves_delete_the_checkpoints_before_a_failure.md)
- [An empty bare token shard was taken in silence](empty_bare_shard_is_taken.md)
- [An empty archive or a cut Arrow stream passed for whole](empty_gzip_shard_taken_as_whole.md)
- [Training again didn't repair a finished run's last checkpoint](finished_run_never_repairs_its_last_checkpoint.md)
- [A bit that flipped in a shard's copy gave a committed checkpoint that was damaged](flip_in_a_shards_copy_is_committed.md)
- [A pruned model generated with other windows](generation_gives_a_pruned_model_the_wrong_windows.md)
- [An infinite bias became NaN in a committed checkpoint](infinite_bias_becomes_a_nan_in_a_committed_checkpoint.md)
- [A step of `keep_every` never got its full checkpoint](keep_every_step_never_gets_its_full_checkpoint.md)
- [A killed start left a restored log with a checkpoint that was gone](killed_catch_up_keeps_a_checkpoint_that_is_gone.md)
- [A `prune` that was cut off couldn't be run again](killed_prune_cannot_be_run_again.md)
- [Shards that outlasted a deleted run blocked the next start](leftover_shards_block_a_new_start.md)
- [Checkpoints from before a link are never deleted](linked_checkpoints_are_never_deleted_after_a_move.md)
- [Going forward took three times the planned memory](load_of_a_chain_takes_more_memory_than_plan_says.md)
- [A broken chain deadlocked a job with slow steps](lost_chain_file_deadlocks_a_job_with_slow_steps.md)
- [The protocol's page says that any lost shard starts a generation](lost_increment_starts_no_generation.md)
- [Masks were paired with other shards](masks_paired_with_other_shards.md)
- [Three bad newcomers ended a job if one had helped with a checkpoint](newcomer_with_one_checkpoint_ends_a_job.md)
- [An older log gave up after one damaged checkpoint](older_log_gives_up_after_one_damaged_checkpoint.md)
- [An increment that `recover` passed over lost its chain](passed_over_increment_loses_its_chain.md)
- [A pattern left out shards that it couldn't reach](pattern_drops_shards_that_cannot_be_reached.md)
- [Masks named `part-N_mask.npy` were paired with other shards](pattern_pairs_suffixed_masks_with_other_shards.md)
- [The planted sweep was found by another symptom first](planted_sweep_is_found_by_another_symptom.md)
- [A proof left out the earlier kept checkpoints](proof_leaves_out_the_earlier_kept_checkpoints.md)
- [`prune` couldn't free a full disk](prune_cannot_free_a_full_disk.md)
- [`prune` deleted another run's linked checkpoints](prune_deletes_linked_checkpoints_of_the_run_moved_aside.md)
- [`prune` deleted a backup's last whole checkpoint](prune_deletes_the_last_whole_checkpoint.md)
- [`prune` ended a live `reference`, unsaved](prune_ends_a_reference_run_and_loses_its_steps.md)
- [`prune` deleted first where that made no room](prune_frees_the_wrong_disk.md)
- [`prune` ignored the job's time-out](prune_ignores_the_jobs_timeout.md)
- [Reading an increment took three requests for each tensor](reading_an_increment_takes_a_request_for_each_tensor_and_step.md)
- [A revived `--until` checkpoint was deleted](revived_until_checkpoint_is_deleted.md)
- [A rewind into a log's gap started over beside whole checkpoints](run_starts_over_beside_checkpoints_in_a_gap.md)
- [Saves went under the empty mount point of `checkpoints/`](saves_go_under_the_empty_mount_point_of_checkpoints.md)
- [A second try wrote checkpoints without limit](second_try_writes_checkpoints_without_limit.md)
- [Shards got other shards' masks](shards_get_the_masks_of_other_shards.md)
- [Skipping a damaged end of the log got every checkpoint deleted](skip_damaged_deletes_every_checkpoint.md)
- [Skipping the entry of a prune brought its checkpoint back](skip_damaged_revives_a_deleted_checkpoint.md)
- [After a skip, a backup started over beside a whole checkpoint](skip_damaged_starts_over_beside_a_whole_checkpoint.md)
- [A start while the disk of `checkpoints/` was away advised starting over](start_while_the_checkpoints_disk_is_away.md)
- [The sweep deleted a manifest through a link](sweep_deletes_a_manifest_through_a_linked_folder.md)
- [Sweeps fell behind a job that saves often](sweep_that_falls_behind_never_catches_up.md)
- [A take-up left no spare beside a whole checkpoint](take_up_leaves_no_spare_beside_a_whole_checkpoint.md)
- [Two hosts that had lost their mount condemned sound checkpoints](two_lost_mounts_condemn_sound_checkpoints.md)
- [A checkpoint's unreadable folder stopped every start](unreadable_checkpoint_folder_stops_the_run_for_good.md)
- [An old entry that couldn't be read ended every sweep](unreadable_old_entry_ends_every_sweep.md)
- [A late undo lost a checkpoint's pin](until_checkpoint_is_deleted_after_a_late_undo.md)
- [`--until` didn't keep a step that was saved already](until_checkpoint_that_exists_is_deleted.md)
- [An early `--until` advised starting over beside a whole checkpoint](until_finds_no_checkpoint_beside_a_whole_one.md)
- [The watchdog ended every load of a long chain](watchdog_ends_every_load_of_a_long_chain.md)
- [A run without a checkpoint gave its untrained weights](weights_of_a_run_without_a_checkpoint_are_untrained.md)

## Forks

- [An earlier run lost its rule of documents between a script and a config](a_configs_fork_of_an_old_scripts_run_cannot_train.md)
- [A script's fork trained by one rule of documents, and scored by the other](a_scripts_fork_trains_by_one_rule_and_scores_by_the_other.md)
- [The advised fork repeated rows if the lost amendment had changed the batch](advised_fork_after_a_lost_amendment_repeats_rows.md)
- [A fork of a checkpoint's folder was called damaged](advised_fork_is_called_damaged.md)
- [On an earlier release's run, `amend` and `fork` give other bits](amend_of_an_old_run_lacks_the_bits_of_its_fork.md)
- [A host took a dirty file for the cleaned copy that its run was amended to](amended_fork_takes_the_dirty_file_for_the_cleaned_one.md)
- [`verify` didn't say that another run had its parent's place](another_run_in_the_parents_place_goes_unnoted.md)
- [A collection just before a fork killed the rank](collection_at_a_fork_kills_the_rank.md)
- [`diff` passed a fork with other weights](diff_passes_a_fork_with_other_weights.md)
- [`diff` found a difference between a superseded parent and its equal fork](diff_tells_a_superseded_parent_from_its_equal_fork.md)
- [`log --follow` ended before a superseded job did](follow_ends_before_a_superseded_job_does.md)
- [`fork` and `diff` hid a changed model](fork_and_diff_hide_a_changed_model.md)
- [A fork went back to the base's tokenizer](fork_by_a_config_goes_back_to_the_bases_tokenizer.md)
- [A fork dropped its parent's amendments](fork_drops_amendments.md)
- [A fork that was started with no config lost its settings](fork_drops_the_checkpoints_it_was_told_to_keep.md)
- [A fork guessed the step of an amendment that an older log had left open](fork_guesses_the_step_of_an_open_amendment.md)
- [A fork that catches a machine keeps its steps in the parent](fork_keeps_the_parents_steps_of_a_machine_that_it_caught.md)
- [A fork didn't check the rows of a dataset that can't be pickled](fork_leaves_unpicklable_rows_unchecked.md)
- [A fork of a checkpoint that an older log took up was accused](fork_of_a_caught_up_checkpoint_is_accused.md)
- [A fork of a run on `zipf` went back to the base's tokenizer](fork_of_a_zipf_run_goes_back_to_the_bases_tokenizer.md)
- [A fork that added only a metric to an old run had other digests](fork_of_an_old_nll_run_has_other_bits.md)
- [A fork of a fork by 0.2.0 repeated its first data](fork_of_old_fork_repeats_rows.md)
- [A fork onto old and new tokens logged by one rule of documents, and evaluated by the other](fork_onto_a_mixture_logs_by_one_rule_and_evals_by_the_other.md)
- [`fork --step` took a state that the run had abandoned](fork_silently_takes_an_abandoned_checkpoint.md)
- [`fork --step` took an abandoned state that lay ahead of the run](fork_takes_an_abandoned_checkpoint_ahead_of_the_run.md)
- [A fork took an abandoned state after a lost entry](fork_takes_an_abandoned_state_after_a_lost_entry.md)
- [A fork of an old run lost an edit that the old release couldn't trace](fork_that_adds_lstm_dropout_trains_without.md)
- [A fork transposed a square weight whose split had changed](fork_transposes_a_layer_whose_split_changed.md)
- [A fork with a damaged first checkpoint could never be backed up](fork_with_a_damaged_origin_never_backs_up_again.md)
- [Forks kept faulty tokenizer rules](forks_keep_faulty_tokenizer_rules.md)
- [A host with no config didn't name the fork that superseded its run](host_with_no_config_does_not_name_the_superseding_fork.md)
- [An interrupted `--supersede` couldn't be run again](interrupted_supersede_cannot_be_run_again.md)
- [An old run of a recurrent layer with dropout couldn't be forked](old_recurrent_run_cannot_be_forked.md)
- [A stored run with an empty shard couldn't be forked](old_run_with_an_empty_shard_cannot_be_forked.md)
- [An older log advised a fork of a partial checkpoint](older_log_advises_a_fork_of_a_partial_checkpoint.md)
- [A damaged rewind's entry let a fork take a disputed checkpoint](one_damaged_rewind_entry_lets_fork_launder_a_wrong_checkpoint.md)
- [A parent passed after its fork's replay had found its step wrong](parent_passes_after_its_forks_replay_differed.md)
- [A parent's files accused a sound fork](parents_files_accuse_a_sound_fork.md)
- [A power cut emptied a fork's note, and its place in a backup](power_cut_empties_a_forks_notes.md)
- [A replay didn't say that other code had trained some steps](replay_hides_other_model_code_before_a_fork.md)
- [`replay` passed a `--parent` that doesn't exist](replay_passes_a_parent_that_does_not_exist.md)
- [A replay vouched for a base that a fork never had](replay_vouches_for_a_base_that_a_fork_never_had.md)
- [`rows` and `inspect` refused committed steps](rows_refuses_committed_steps_of_a_superseded_run.md)
- [A run that was superseded from a checkpoint past its log gave code 3](run_superseded_from_a_later_checkpoint_gives_code_3.md)
- [A replay in a scratch store couldn't pass a fork's damaged origin](scratch_replay_cannot_pass_a_forks_damaged_origin.md)
- [A fork that failed deleted the same fork's checkpoint](second_fork_deletes_the_first_forks_checkpoint.md)
- [A sound run never passed `verify` once its parent was deleted](sound_run_never_passes_verify_without_its_parent.md)
- [`fork --supersede` could not be undone](supersede_cannot_be_undone.md)
- [`fork --supersede` wrote to an outdated log](supersede_on_an_outdated_log_is_confirmed_and_then_dropped.md)
- [`--supersede` onto an older fork ended the parent at that fork's step](supersede_onto_an_older_fork_ends_the_parent_early.md)
- [`fork --supersede` took a stale fork for its own](supersede_reports_a_stale_fork_as_new.md)
- [A superseded parent that had been rewound trained again](superseded_parent_trains_again.md)
- [Undoing a fork's change of weights reordered the sources](undoing_a_forks_weights_reorders_the_sources.md)
- [Superseding withdrew a parent's pending amendments unasked](undone_supersede_loses_the_parents_pending_amendments.md)

## Backups, restores and `recover`

- [An amendment after a recovery was lost by the next restore](amendment_after_a_recovery_is_lost_by_the_next_restore.md)
- [A backup that saw a rewind couldn't be resumed once that was undone](backup_after_an_undone_rewind_cannot_be_resumed.md)
- [One damaged entry made `backup` refuse its own copy](backup_calls_its_copy_another_run_after_one_bad_entry.md)
- [`backup` copied damage, and never mended it (K6)](backup_copies_damage_and_never_mends_it.md)
- [`backup` deleted a chain whose full twin was damaged](backup_deletes_a_chain_whose_full_twin_is_damaged.md)
- [`backup` deleted the only whole copy of a chain](backup_deletes_the_only_whole_copy_of_a_chain.md)
- [A backup in an outage gave an amendment another step](backup_in_an_outage_gives_an_amendment_another_step.md)
- [A backup into a link to the run copied nothing](backup_into_a_link_to_the_run_reports_a_backup.md)
- [A backup just after `amend` resumed to other bits](backup_just_after_an_amendment_resumes_to_other_bits.md)
- [A backup by 0.3.0 with an older log didn't resume](backup_of_0_3_0_with_an_older_log_does_not_resume.md)
- [Training a backup of a live run deleted its checkpoints](backup_of_live_run_deletes_its_own_checkpoints.md)
- [`backup` replaced a sound shard with a damaged one](backup_overwrites_a_sound_shard_with_a_damaged_one.md)
- [`backup` refused its own copy after a restore](backup_refuses_its_own_copy_after_a_restore.md)
- [A backup failed `verify` after the run had skipped its last entry](backup_spoils_its_copy_after_the_last_entry_is_skipped.md)
- [`backup` trusted a checkpoint that had rotted in the copy](backup_trusts_a_rotten_copy_and_deletes_the_sound_ones.md)
- [A bad sector under a skipped entry failed every backup](bad_sector_in_a_skipped_entry_blocks_every_backup.md)
- [A first backup that was cut off was trained from step 0](cut_off_first_backup_is_trained_from_step_0.md)
- [A damaged `run.json` failed every backup](damaged_run_json_fails_every_backup_for_good.md)
- [A fork couldn't be replayed through a parent that had lost its head (K57)](fork_cannot_be_replayed_through_a_restored_parent.md)
- [`verify` passes a fork of wrong steps that its parent lost](fork_of_steps_that_a_restore_lost_passes.md)
- [A backup's full disk could never be freed](full_backup_disk_can_never_be_freed.md)
- [A backup of hard links made a lost race look won](hard_link_backup_loses_an_accepted_amendment.md)
- [A rank that was killed in a proof stranded a restored run](killed_rank_in_the_proof_strands_a_restored_run.md)
- [A live backup lacked an amendment's spec](live_backup_lacks_an_amendments_spec.md)
- [A pack of entries hid a log's two histories](log_pack_hides_a_splice.md)
- [One bad read made `recover` give up sound steps](one_bad_read_makes_recover_give_up_steps.md)
- [One bad `run.json` made `recover` advise starting over](one_bad_run_json_makes_recover_advise_starting_over.md)
- [`prune` threw away a backup that was cut off](prune_of_a_cut_off_backup_loses_its_new_checkpoints.md)
- [`recover` couldn't restore a spec on a bad sector](recover_cannot_restore_a_spec_on_a_bad_sector.md)
- [`recover` voided the checkpoint that was committed just before a kill](recover_gives_up_the_checkpoint_committed_before_a_kill.md)
- [`recover` never took back a mended checkpoint](recover_never_takes_back_a_mended_checkpoint.md)
- [`recover` ignored newer whole checkpoints](recover_passes_over_newer_checkpoints.md)
- [A refused `recover` had already skipped an entry](refused_recover_gives_up_a_log_entry_for_good.md)
- [A restore under a live job left a hole in the log (K2)](restore_by_files_confirms_saves_past_a_hole.md)
- [A restore by files can leave a manifest without its description](restore_by_files_leaves_a_manifest_without_its_description.md)
- [A restore that went file by file went unseen](restore_file_by_file_goes_unseen.md)
- [A sweep followed its path into a restored folder](restore_in_the_middle_of_a_sweep.md)
- [A restore under a live job leaves an entry past a gap](restore_under_a_live_job_leaves_an_entry_past_a_gap.md)
- [A live job deleted checkpoints as they were restored (K1)](restore_under_a_live_job_loses_the_restored_checkpoints.md)
- [A live job deleted checkpoints as they were restored](restore_under_live_job_deletes_restored_checkpoints.md)
- [Checkpoints that were restored after `--skip-damaged` were ignored](restored_checkpoint_that_was_set_aside_is_not_used.md)
- [A restored log got every newer checkpoint deleted](restored_log_deletes_newer_checkpoints.md)
- [A rewind hid that a restored log lacked an amendment](restored_log_drops_an_amendment_behind_a_rewind.md)
- [A restored log brought back a withdrawn amendment](restored_log_revives_a_withdrawn_amendment.md)
- [A restored log revived an amendment that `recover --step` had dropped](restored_log_revives_an_amendment_that_recover_step_dropped.md)
- [A restored log undid `recover --step`](restored_log_undoes_recover_step.md)
- [A restored parent overruled its fork's note](restored_parent_overrules_its_forks_note.md)
- [A save committed a damaged shard that it found under its name](save_after_restore_commits_a_stale_damaged_shard.md)
- [A save whose mark couldn't be deleted still looked failed](saves_whose_pending_stayed_are_deleted_after_a_restore.md)
- [An outage hid a log's two histories](short_outage_hides_a_splice.md)
- [`train` on a backup called the original's hosts](train_on_a_backup_dials_the_originals_hosts.md)
- [A trained backup that was copied over its run spliced the log](trained_backup_copied_over_its_run_splices_the_log.md)
- [An undone rewind left earlier checkpoints voided](undone_rewind_leaves_kept_checkpoints_out_of_backups.md)

## Replays and other audits

- [A live job trained on a step that it was told to skip](accepted_skip_is_trained_on.md)
- [Audits checked only the last of several configs or heads](audits_drop_all_but_the_last_config_or_head.md)
- [`diff` passed a repaired run with other final weights](diff_passes_repaired_runs_with_other_weights.md)
- [`diff` exited with 0 for runs with no step in common](diff_passes_runs_with_no_step_in_common.md)
- [`diff` passed runs that part within a gap of one log](diff_passes_steps_in_a_gap_of_the_log.md)
- [A finished run was reported as down for ever](finished_run_is_reported_down_for_ever.md)
- [`inspect` misscaled a weighted loss's gradients](inspect_misscales_gradients_of_a_weighted_loss.md)
- [A job that died with a borrower of its lease was shown as training](killed_borrower_shows_a_dead_job_as_training.md)
- [A lengthened run was reported as finished](lengthened_run_is_reported_finished.md)
- [A live job could skip a step that had been taken off `train.skip`](live_job_skips_a_step_taken_off_the_list.md)
- [One maintenance page made `verify` accuse a sound run](maintenance_page_makes_verify_accuse_a_sound_run.md)
- [Mapped arrays were other data than the same arrays in memory](mapped_arrays_are_not_the_arrays_in_memory.md)
- [A misnamed tensor trained from scratch](misnamed_tensor_trains_from_scratch.md)
- [Tests that were narrowed after they failed](narrowed_tests.md)
- [This release's `prune` ended a live job of 0.3.0](new_command_ends_a_live_job_of_0_3_0.md)
- [A new run took the hashes that a refused start had left](new_run_takes_hashes_of_a_refused_start.md)
- [A run of 0.2.0 with NaN in a hidden key no longer replayed](old_run_with_hidden_nan_no_longer_replays.md)
- [A run of 0.2.0 silently took default settings](old_run_without_a_config_loses_its_settings.md)
- [Tokens in another folder kept their namesake's mask](other_folders_tokens_keep_the_old_mask.md)
- [A policy couldn't start from a run from scratch](policy_cannot_start_from_a_run_trained_from_scratch.md)
- [A repaired finished run stayed "rewound"](repaired_finished_run_is_never_finished_again.md)
- [A replay's host waited for ever in an abandoned try](replay_host_waits_for_ever_in_an_abandoned_try.md)
- [`replay` passed a mixture with weights that the run never had](replay_passes_a_mixture_with_other_weights.md)
- [A replay passed a tokenizer and a parent that don't exist](replay_passes_a_tokenizer_that_does_not_exist.md)
- [A script with only `data` seemed to have its model checked](replay_passes_edited_model_if_job_is_under_main.md)
- [`replay` refused the data that it had asked for](replay_refuses_the_data_that_it_asks_for.md)
- [`replay --data` said ok of a file that it had not read](replay_says_equal_without_reading_the_given_data.md)
- [`replay --config` vouched for a config that no step had](replay_vouches_for_a_config_that_no_step_had.md)
- [Beside a config, a replay treated named files otherwise](replay_with_config_skips_the_checks_of_named_files.md)
- [A replay on hosts began at step 1](replay_with_scratch_computes_from_step_one.md)
- [`report` left out the steps that a repaired log has no record of](report_hides_unreplayed_steps_of_a_repaired_run.md)
- [The report listed only the first data](report_lists_only_the_first_data.md)
- [A config that was named by another path needed its starting weights again](resume_from_another_folder_needs_the_source.md)
- [With no config, a source's weight was ignored](resume_without_a_config_ignores_set_weights.md)
- [A run from `weights=RUN` ignored that run's verdict](run_from_a_doubted_runs_weights_passes_as_sound.md)
- [`replay --sample` passed a script that none of its stretches had](sample_passes_a_script_that_no_drawn_stretch_had.md)
- [A script couldn't score the part of a split that it trains on](scoring_the_training_part_is_refused.md)
- [`status` didn't name a host that was too slow for any rows](status_hides_the_slow_host.md)
- [`status` showed a killed `reference` as training for a minute](status_passes_a_killed_reference_for_a_minute.md)
- [`status` showed all of a `reference`'s time as lost](status_shows_a_references_time_as_lost.md)
- [`status` and `log` could show an entry that MinIO then forgot](status_shows_an_entry_that_minio_forgets.md)
- [Tests that failed now and then](tests_that_failed_now_and_then.md)
- [A three-way split hid what was trained on](three_way_split_hides_what_was_trained_on.md)
- [An `--until` of a saved step ended a live job of 0.3.0](until_ends_a_live_job_of_0_3_0.md)
- [`verify` kept every state of the log in memory](verify_keeps_every_state_of_the_log.md)
- [`verify` named only the first damage in a chain](verify_names_only_the_first_damage_in_a_chain.md)
- [`verify` of a live run never ended](verify_of_a_live_run_never_ends.md)
- [`verify` passed increments that couldn't be read](verify_passes_increments_that_cannot_be_read.md)

## Token files, masks and mixtures

- [The advice for a config that now gives other data didn't work](advice_for_mispaired_masks_does_not_work.md)
- [A host with a config couldn't follow the advice for an amendment's moved data](advice_for_moved_data_fails_with_a_config.md)
- [The script's floating-point mode reached its data](callers_flush_mode_reaches_the_data.md)
- [A loss in chunks or on a slice could ignore the data's mask](chunked_loss_drops_the_mask_again.md)
- [A corpus of source files was refused for one JSON file](code_corpus_with_a_json_file_is_refused.md)
- [The end token opened every document](end_token_opens_every_document.md)
- [A start token that is also the end token was cut off from its text](equal_start_and_end_tokens_cut_documents_wrongly.md)
- [`evaluate` ignored documents for an own model](evaluate_ignores_documents_for_own_model.md)
- [A failed download was trained as tokens](failed_download_is_trained_as_a_token_file.md)
- [Short texts under one licence counted as the same data](files_with_one_licence_header_count_as_trained.md)
- [A host needed a run's first data after an amendment had replaced it](first_data_is_needed_for_ever.md)
- [A run's first machine misread a hashed row, and its wrong run passed](first_machine_misreads_a_hashed_row.md)
- [`functions` gave other tokens than `tools`](functions_give_other_tokens_than_tools.md)
- [A JSON column was trained with its quotes](json_column_is_trained_with_its_quotes.md)
- [A killed rank turned off an earlier run's check of rows](killed_rank_turns_off_an_old_runs_check_of_rows.md)
- [A last "Thanks" dropped a chat's reasoning](last_reasoning_is_dropped_if_the_user_speaks_last.md)
- [A list of masked rows lost its masks](list_of_masked_rows_is_trained_on_unmasked.md)
- [Long text lost a space at each cut](long_text_loses_spaces.md)
- [Many files under one licence delayed a start for minutes](many_files_with_one_header_hang_the_start.md)
- [A mask that only a metric read passed as read](mask_that_only_a_metric_reads_passes_as_read.md)
- [Masks in several folders were paired wrongly](masks_in_several_folders_are_paired_wrongly.md)
- [Models of your own were refused for fields that they didn't need](masks_that_the_loss_follows_are_refused.md)
- [A Megatron pair in a list was read twice](megatron_pair_in_a_list_is_read_twice.md)
- [Mending a row that was not finite accused a sound machine](mended_data_locks_a_sound_machine_out.md)
- [The middle of an answer was dropped](middle_of_an_answer_is_dropped_unnoticed.md)
- [A mixture's source without targets passed](mixtures_source_without_targets_passes.md)
- [A new mask beside its tokens stranded a run](new_mask_beside_the_tokens_strands_a_run.md)
- [An end token of NumPy's crashed the agent](numpy_end_token_crashes_the_agent.md)
- [A dataset that used obstore in `__setstate__` hung the ranks](obstore_in_setstate_hangs_the_ranks.md)
- [An odd name hid the token files beside it](odd_name_in_a_folder_hides_its_token_files.md)
- [A run of 0.3.0 or earlier didn't notice other rows under a stated fingerprint](old_run_has_no_hash_of_its_rows.md)
- [One lost request for a token file ended the command](one_lost_request_for_token_files_ends_the_command.md)
- [An answer that opened a chat with a thought wasn't trained on](opening_answer_with_a_thought_is_not_trained.md)
- [A model of your own could ignore the data's `mask` or `documents`](own_model_ignores_a_mask_or_documents.md)
- [Documents' first tokens were trained](packed_documents_first_tokens_are_trained_if_the_mask_is_unread.md)
- [Messages in JSON text were trained on raw](prompt_and_completion_as_json_text.md)
- [A prompt's last blank line was a target](prompt_tokens_scored_as_the_answer.md)
- [A thread that read beside another kept one thread of PyTorch](reading_threads_keep_one_thread_of_pytorch.md)
- [A stated fingerprint hid rows that depended on the script's threads](row_0_is_read_with_the_scripts_threads.md)
- [A run's own config was refused by the new checks of data](same_line_no_longer_resumes_a_0_3_0_run_on_text.md)
- [Other files were trained under the old files' mask](set_data_files_keeps_the_old_files_mask.md)
- [A stale token file ended a job for good](stale_data_file_in_mid_run_ends_the_job_with_1.md)
- [Start tokens were cut off in padded rows](start_token_is_cut_off_in_padded_rows.md)
- [Text parts were glued together](text_parts_are_glued_together.md)
- [A tool's result was encoded twice](tool_result_is_encoded_twice.md)
- [A tool's result lost all but its `text`](tool_result_with_a_text_key_loses_the_rest.md)
- [Two runs in threads of one script read their classes with several threads](two_jobs_in_threads_undo_each_others_one_thread.md)
- [A whole archive was skipped as two bad lines](unreadable_archive_is_skipped_as_a_few_bad_lines.md)

## Buckets

- [A bucket's readers could fill a host's memory](a_buckets_readers_can_fill_a_hosts_memory.md)
- [A wrong clock was final on Azure](azure_clock_skew_is_refused_for_good.md)
- [A bucket's folder with brackets was read as a pattern](bucket_folder_with_brackets_is_read_as_a_pattern.md)
- [A bucket with an object lock was taken for an outage](bucket_with_an_object_lock_is_taken_for_an_outage.md)
- [Ctrl-C was ignored while a bucket was silent](ctrl_c_is_ignored_while_the_bucket_is_silent.md)
- [Deletions failed in Azure](deletions_fail_in_azure.md)
- [An empty `AWS_PROFILE` was refused](empty_aws_profile_is_refused.md)
- [A malformed endpoint or key gave a Rust panic](endpoint_without_scheme_panics.md)
- [Keys that had expired when given ended a job with code 1](expired_keys_from_a_credential_process_end_the_job_with_1.md)
- [A version that failed to be deleted stayed for good](failed_keys_of_a_delete_are_ignored.md)
- [A failed call to STS could show its token, or the keys in its reply](failed_web_identity_shows_its_token.md)
- [A failing `credential_process` crashed the job](failing_credential_process_crashes_the_job.md)
- [A flapping gateway dropped a folder of token files](flapping_gateway_drops_a_folder_of_token_files.md)
- [A folder's marker spoiled a pattern](folder_marker_spoils_a_pattern_in_a_bucket.md)
- [Two seconds of a gateway's 404 ended a job for good](gateway_404_ends_the_job_for_good.md)
- [A gateway's 404 made an audit accuse a sound run](gateway_404_makes_an_audit_accuse_a_sound_run.md)
- [A gateway's 412 was taken to mean that the object exists](gateways_412_is_taken_for_an_object.md)
- [A gateway's JSON page was taken for a damaged file](gateways_json_page_is_taken_for_a_damaged_file.md)
- [A gateway's page was taken for a stored file](gateways_page_is_taken_for_a_stored_file.md)
- [Hosts that started together gave up on an encrypted bucket](hosts_that_start_together_give_up_on_a_kms_bucket.md)
- [A long listing failed with a virtual host](long_listing_fails_with_a_virtual_host.md)
- [A MinIO with two pools overwrote a log entry](minio_with_two_pools_overwrites_a_log_entry.md)
- [A mixture listed its bucket four times for each source](mixture_lists_its_bucket_four_times_for_each_source.md)
- [One failed health check turned MinIO's sync off](one_failed_health_check_turns_minios_sync_off.md)
- [One misread of its own write ended the job](one_misread_of_its_own_write_ends_the_job.md)
- [One misread of tokens ended the job](one_misread_of_tokens_ends_the_job.md)
- [One passing failure was remembered for good](one_passing_failure_of_a_bucket_is_remembered.md)
- [A pod's role was taken before the profile](pods_role_is_taken_before_the_profile.md)
- [Requester pays failed once a folder had 1,000 files](requester_pays_fails_once_a_folder_has_1000_files.md)
- [A profile with a role ignored `AWS_REGION`](role_profile_ignores_aws_region.md)
- [A rotten log entry on MinIO had no way out](rotten_log_entry_on_minio_has_no_way_out.md)
- [A rotten old generation entry stranded a run on MinIO](rotten_old_generation_entry_still_strands_a_run_on_minio.md)
- [Each upload copied its shard](saving_to_a_bucket_takes_more_memory_than_plan_says.md)
- [The second page of a listing was lost](second_page_of_a_listing_is_lost.md)
- [A store without tags was unusable behind a proxy](store_without_tags_behind_a_proxy_is_unusable.md)
- [A bucket with versions and a private certificate never trained](versioned_bucket_with_own_certificate_never_trains.md)
- [The client that deletes versions could go to Amazon](versions_client_may_go_to_amazon.md)

## Tokenizers and chats

- [Chat masks were wider than their templates' tags, and valid chats were refused](chat_masks_are_wider_than_their_tags.md)
- [Chats with long prompts were cut at their end token](chats_with_long_prompts_are_cut_at_their_end_token.md)
- [Chats with two answers in a row were cut](chats_with_two_answers_in_a_row_are_cut.md)
- [A damaged Arrow file crashed `prepare`](damaged_arrow_file_crashes_prepare_or_passes.md)
- [Weights from `state_dict` got the base's tokenizer](earlier_checkpoint_in_python_gets_the_bases_tokenizer.md)
- [An end token in a call cut its targets short](end_token_in_a_tool_call_cuts_its_targets_short.md)
- [Eval cut a mixture's packed chats at each turn](eval_cuts_a_mixtures_packed_chats_at_each_turn.md)
- [`eval` cut chats' answers from their questions](eval_of_chats_cuts_answers_from_their_questions.md)
- [`eval` hid each question from its answer](eval_of_chats_hides_each_question_from_its_answer.md)
- [Generation ran past the end token of a moved tokenizer](generation_runs_past_the_end_token_once_the_tokenizer_has_moved.md)
- [A Git LFS pointer was prepared as text](git_lfs_pointer_is_prepared_as_text.md)
- [The harness ignored a model's `min_p`, and its template's file](harness_ignores_min_p_and_a_templates_file.md)
- [An outage at the first start left the tokenizer unpinned](hub_outage_at_the_start_leaves_the_tokenizer_unpinned.md)
- [A repository with only a tokenizer was refused](hub_tokenizer_without_a_model_is_refused.md)
- [A link to prepared tokens lost their mask](link_to_prepared_tokens_loses_their_mask.md)
- [A loaded model read its tokenizer late](loaded_model_reads_its_tokenizer_late.md)
- [A folder named like a hub model replaced the run's tokenizer](local_folder_shadows_the_runs_hub_tokenizer.md)
- [Long chats are slow to prepare](long_chats_are_slow_to_prepare.md)
- [A mask that filters documents is taken for that of chats](mask_that_filters_documents_is_taken_for_chats.md)
- [A dropped message of only tags passed](message_of_only_tags_is_dropped_unnoticed.md)
- [An object of messages in JSON text was trained on as prose](object_of_messages_is_trained_as_prose.md)
- [One bad first line made every chat bad](one_bad_first_line_makes_every_chat_bad.md)
- [The tool call of a chat's opening answer was no target](opening_answers_call_is_no_target.md)
- [`--overwrite` deleted the last copy of a tokenizer](overwrite_deletes_the_last_copy_of_the_tokenizer.md)
- [One `prepare` replaced another's output](prepare_replaces_a_file_without_overwrite.md)
- [Published weights got the tokenizer of the model that they were put in](published_weights_get_the_other_models_tokenizer.md)
- [A restart ignored its config's new tokenizer](restart_ignores_the_configs_new_tokenizer.md)
- [A run from another run's weights had no tokenizer](run_from_a_runs_weights_forgets_its_tokenizer.md)
- [A second stage's config took the base's tokenizer](second_stage_config_takes_the_bases_tokenizer.md)
- [A second stage took a tokenizer that had changed](second_stage_on_token_files_inherits_a_changed_tokenizer.md)
- [A second stage still got a wrong tokenizer](second_stage_still_gets_a_wrong_tokenizer.md)
- [Text was read as bytes despite an inherited tokenizer](text_is_read_as_bytes_despite_an_inherited_tokenizer.md)
- [A tokenizer that was only saved again counted as changed](tokenizer_that_was_saved_again_is_refused.md)
- [A tool call lost arguments under `args` or `input`](tool_call_arguments_are_dropped.md)
- [A call was trained with its arguments twice](tool_call_is_trained_with_its_arguments_twice.md)
- [A Unigram tokenizer gave other tokens than transformers](unigram_tokenizer_gives_other_tokens_than_transformers.md)

## The log and the store

- [A writer can rebuild a run's log](a_writer_can_rebuild_a_log.md)
- [The advice for a lost spec failed for some runs of 0.3.0](advice_for_a_lost_spec_fails_for_runs_of_0_3_0.md)
- [An auditor who may not read `cluster/` could name a head that MinIO forgets](auditor_without_the_marks_names_a_forgotten_head.md)
- [A linked disk that was away for two seconds ended the job](dangling_link_for_two_seconds_ends_the_job.md)
- [Drives that were away made a sound log damaged](drives_that_are_away_make_a_sound_log_damaged.md)
- [A finding was lost when hosts stopped in an outage](finding_is_forgotten_if_hosts_stop_in_an_outage.md)
- [A start that was killed while it brought a log forward gave the later steps up](interrupted_catch_up_gives_the_later_steps_up.md)
- [A loss of old entries was taken for a restore](live_job_removes_the_last_intact_log_entries.md)
- [The log's bytes for a step grow over weeks](log_entries_grow_over_weeks.md)
- [A log entry was committed under an empty mount point](log_entry_is_committed_under_an_empty_mount_point.md)
- [A gateway's page was taken for an empty folder](maintenance_page_is_taken_for_an_empty_listing.md)
- [Nothing swept a finished run](nothing_sweeps_a_finished_run.md)
- [The advised repair of `sources/` failed for older runs](old_run_sources_repair_fails.md)
- [One failed start kept an older log from its checkpoints](one_failed_start_disables_the_older_logs_catch_up.md)
- [Two read-only seconds ended every host](passing_read_only_store_ends_every_host.md)
- [A deposed leader's late manifest stopped every start](paused_leader_makes_a_sound_run_refuse_to_start.md)
- [A power cut emptied a replaced file](power_cut_empties_a_replaced_file.md)
- [Rebuilt frozen weights were lost in a power cut](rebuilt_frozen_weights_are_lost_in_a_power_cut.md)
- [A redirect in mid-command was called a wrong region](redirect_in_mid_command_is_called_a_wrong_region.md)
- [A rotten block kept an older log from going forward](rotten_block_keeps_an_older_log_from_going_forward.md)
- [Saves were confirmed on frozen weights that had rotted](rotten_frozen_weights_go_unseen.md)
- [A rotten `run.json` can't be rebuilt without its log](rotten_run_json_cannot_be_rebuilt_without_its_log.md)
- [A run without entry 0 couldn't be backed up](run_that_lost_its_first_entry_can_never_be_backed_up.md)
- [A sample that ended in a gap of the log was refused](sample_in_a_gap_of_the_log_is_refused.md)
- [`--skip-damaged` ended another release's job](skip_damaged_ends_a_live_job_of_another_release.md)
- [A resume believed steps that a skip had dropped](spare_of_the_other_history_is_trained_on.md)
- [A stall turned a refusal into an outage](stall_turns_a_refusal_into_an_outage.md)
- [Steps were called saved on a chain that had lost a file (K5)](step_is_called_saved_although_its_base_is_lost.md)
- [Two seconds of NoSuchBucket ended a job for good](store_without_its_drive_ends_the_job_for_good.md)
- [`train` asked for an option that it didn't have](train_cannot_resume_a_run_with_a_secret_file.md)
- [`train` goes on past an emptied old entry](train_goes_on_past_an_emptied_old_entry.md)
- [Two seconds of 501 ended a job](two_seconds_of_501_end_the_job.md)
- [Some unused files are never deleted](unused_files_are_never_deleted.md)
- [An old release's failed save got joiners refused](upgraded_run_refuses_joiners_after_an_old_failed_save.md)

## Published and starting weights

- [Buffers in starting weights were ignored](buffers_in_starting_weights_are_ignored.md)
- [The guard against links refused the hub's own cache](hub_cache_with_shared_blobs_is_refused.md)
- [A partial cache gave other tokens in an outage](hub_outage_with_a_partial_cache_changes_the_tokens.md)
- [An import trusted `state_dict` and plain attributes](import_trusts_state_dict_and_plain_attributes.md)
- [A hub cache behind a link gave other tokens](linked_hub_cache_changes_the_tokens.md)
- [With no config, moved starting weights could not be named](moved_pretrained_folder_blocks_resume_without_config.md)
- [A new head ignored `train.seed`](new_head_of_a_published_model_ignores_the_seed.md)
- [The next stage started from a frozen reference model](next_stage_starts_from_the_frozen_reference.md)
- [The built-in Llama trained the padding token's row](pad_token_row_trained_unlike_transformers.md)
- [Rows with the plain causal `attention_mask` were refused](plain_causal_mask_is_refused.md)
- [Some keys of `pretrained` didn't replace those of an imported config](pretrained_keys_do_not_replace_those_of_the_config.md)
- [Published experts were refused as `weights`](published_experts_are_refused_as_starting_weights.md)
- [A GPT-2 without its prefix was refused as `weights`](published_gpt2_is_refused_as_starting_weights.md)
- [A published model that transformers loads refused `--seq` and `--precision`](published_import_refuses_seq_and_precision.md)
- [A missing buffer ran as zeros](published_import_without_a_buffer_runs_with_zeros.md)
- [A bidirectional model was scored](published_model_that_sees_its_targets_is_scored.md)
- [A published model whose header isn't padded crashed the check](published_model_with_an_odd_header_crashes.md)
- [Quantized starting weights were read as floats](quantized_starting_weights_are_read_as_floats.md)
- [Quantized tensors trained as raw numbers](quantized_tensors_of_a_published_import_are_read_as_floats.md)
- [A published model with a repeated block couldn't start from its own run](repeated_block_cannot_start_from_its_run.md)
- [A replacement host needs the published model](replacement_host_needs_the_published_model.md)
- [A script couldn't resume once its model's config had changed on the hub](script_ignores_the_runs_hub_commit_for_the_models_settings.md)
- [A second published model got the first one's weights](second_pretrained_model_gets_the_first_ones_weights.md)
- [A starting host waited a minute for one lost request](starting_host_waits_a_minute_for_one_request.md)
- [`state_dict` returned an untrained tied head](state_dict_returns_untrained_tied_head.md)
- [A weight that a column and a row layer share was transposed](tied_column_and_row_weights_are_transposed.md)
- [A run's weights were nearly all dropped if it had added a layer](weights_of_a_run_start_from_random.md)
- [Writes to a large model's `state_dict` were lost](writes_to_a_large_models_state_dict_are_lost.md)

## Tracing, layers and losses

- [Balancing counts padding that an added mask hides](balancing_counts_padding_that_an_added_mask_hides.md)
- [Balancing did nothing unless the router's weights were used](balancing_does_nothing_unless_the_routers_weights_are_used.md)
- [The balancing loss was multiplied by the row's length](balancing_loss_is_multiplied_by_the_row_length.md)
- [A binary cross-entropy lost the gradient of sure negatives](binary_cross_entropy_loses_the_gradient_of_sure_negatives.md)
- [A list of outputs was refused beside any `len`](collected_outputs_are_refused_beside_any_len.md)
- [Counters in a scheduler or an iterator were frozen](counters_in_library_objects_are_frozen.md)
- [Counters in objects, arrays and globals were frozen](counters_in_nn_forward_are_frozen.md)
- [Counters in some containers of the standard library were frozen](counters_in_standard_containers_are_frozen.md)
- [An imported router was balanced on padding](imported_router_balances_the_padding.md)
- [An imported router counted labels one token late](imported_router_counts_labels_one_token_late.md)
- [Balancing takes large targets for a mask](large_targets_are_taken_for_a_mask.md)
- [A `forward` that logged was refused](logging_in_forward_is_refused.md)
- [A `forward` that only logged the time was refused](logging_the_time_is_refused.md)
- [A model that held a subclass of `dict` ended in a traceback](model_with_a_frozen_config_ends_in_a_traceback.md)
- [A model that caches a tensor couldn't resume its old run](old_own_run_with_a_cache_cannot_resume.md)
- [An `nn` model lost a tensor that it carried to the next step](own_models_carried_state_is_dropped.md)
- [A progress bar was refused as a counter](progress_bar_is_refused_as_a_counter.md)
- [Some random draws became constants](random_draws_are_frozen.md)
- [A router with a bias divided zero by zero](router_with_a_bias_divides_zero_by_zero.md)
- [`softmax` dropped probabilities under 3e-17](softmax_drops_probabilities_under_3e_minus_17.md)
- [A subclass of Llama was balanced on padding and prompts](subclass_of_llama_balances_padding_and_prompts.md)
- [A threshold on the clock in `forward` is frozen](threshold_on_the_clock_is_frozen.md)

## Rewinds

- [A flipped bit in a rewind's mark barred its undoing](damaged_rewind_mark_bars_the_undo.md)
- [After a rewind, the next leader went on alone](leader_goes_on_alone_after_a_rewind.md)
- [`log --follow` skipped the steps of an undone rewind](log_follow_skips_the_steps_of_an_undone_rewind.md)
- [A log from before a rewind kept a wrong host's steps](log_from_before_a_rewind_keeps_a_wrong_hosts_steps.md)
- [A lost rewind made audits accuse a sound run](lost_rewind_makes_audits_accuse_a_sound_run.md)
- [An older log took up a checkpoint that a lost rewind had given up](older_log_takes_up_a_rewound_history.md)
- [An older log that ended in a rewind didn't resume](older_log_that_ends_in_a_rewind_does_not_resume.md)
- [One stale listing hides a rewind](one_stale_listing_hides_a_rewind.md)
- [On a full disk, `prune` deleted what a pending rewind needed](prune_on_a_full_disk_deletes_what_a_pending_rewind_needs.md)
- [`report` dropped a receipt's difference](report_drops_a_receipts_difference_after_an_undone_rewind.md)
- [A rewind brought back an old `min_hosts`](rewind_brings_back_an_old_min_hosts_and_the_job_waits.md)
- [After a rewind, hosts with an amended setting were refused](rewind_gets_hosts_with_a_valid_config_refused.md)
- [A moved run's rewind left no marks behind its link](rewind_of_a_moved_run_with_linked_checkpoints_leaves_no_mark.md)
- [A rewind of an older log was undone if `checkpoints/` was a link](rewind_of_an_older_log_is_ignored_with_linked_checkpoints.md)
- [A dispute past the last step counted against every machine](sound_machine_cannot_go_on_after_the_advised_rewind.md)
- [A stopping host called a rewound step saved](stopping_host_calls_a_rewound_step_saved.md)
- [Curves that were filled from a log kept rewound steps](tensorboard_filled_from_the_log_keeps_rewound_steps.md)
- [TensorBoard kept steps that were rewound](tensorboard_keeps_steps_that_were_rewound.md)
- [An undone rewind lost pins and amendments](undone_rewind_deletes_an_until_checkpoint.md)
- [An undone rewind got its marks back in a power cut](undone_rewind_is_half_lost_in_a_power_cut.md)
- [`recover --step` kept another trial's steps](undone_rewind_mixes_two_histories.md)

## Optimizers and integer sums

- [No spot check covered the adding of integer sums](adding_of_integer_sums_is_not_checked.md)
- [Experts' biases got weight decay](experts_biases_get_weight_decay.md)
- [A decay of 1 made NaN of an infinite weight](full_decay_makes_nan_of_an_infinite_weight.md)
- [In int8, generation depended on TP if two projections were tied](int8_generation_is_wrong_for_tied_projections_at_some_tp.md)
- [Integer sums were biased if a batch ended in masked rows](integer_sums_are_biased_if_a_batch_ends_in_empty_rows.md)
- [Integer sums cap a burst, and lag behind a drop](integer_sums_cap_a_burst_and_lag_behind_a_drop.md)
- [Integer sums never trained the weights of small inputs](integer_sums_never_train_the_weights_of_small_inputs.md)
- [Integer sums pushed weights one way if they were used twice](integer_sums_push_all_weights_one_way_if_they_are_used_twice.md)
- [Integer sums ruined the gradient of a layer that is used many times](integer_sums_ruin_the_gradient_of_a_shared_layer.md)
- [Integer sums can't tell no gradient from one that is rounded away](integer_sums_take_no_gradient_for_a_small_one.md)
- [Masked padding ruined a weight's gradient in int8](masked_padding_ruins_a_weights_gradient_in_int8.md)
- [A smooth schedule starved a small source](mixture_with_a_smooth_schedule_starves_a_source.md)
- [Muon took gpt-oss's gate and up projections as one matrix](muon_takes_gpt_oss_gate_and_up_as_one_matrix.md)
- [An outlier in step 1 made the next steps' integer sums zero](outlier_in_step_1_zeroes_the_next_integer_sums.md)

## Jobs, configs and commands

- [A flag was dropped at a restart after an upgrade](flag_is_dropped_at_a_restart_after_an_upgrade.md)
- [A loaded int8 model broke after a call with another instruction set](loaded_model_breaks_after_another_calls_instruction_set.md)
- [A loaded model read its run again](loaded_model_reads_its_run_again_to_evaluate.md)
- [Added tokens cost a model its end tokens](more_tokens_recipe_drops_the_models_end_tokens.md)
- [New refusals kept scripts from resuming their runs of 0.5.0](new_refusals_stop_scripts_of_0_5_0.md)
- [A TensorBoard writer that stayed open dropped its steps after another's rewind](open_tensorboard_writer_never_writes_again.md)
- [A host that woke from a pause erased TensorBoard's curves](paused_host_erases_tensorboard_curves.md)
- [`plan` accepted what `train` refused, and refused its own remedy](plan_and_train_refuse_different_jobs.md)
- [`plan` counted memory for its own process's instruction set](plan_counts_memory_for_its_own_instruction_set.md)
- [A fresh feeder read other bytes of the script's file](restarted_feeder_reads_other_prompts.md)
- [SIGTERM in a stage's last step was swallowed](sigterm_in_the_last_step_of_a_stage_is_swallowed.md)
- [TensorBoard kept a gap after a kill](tensorboard_keeps_a_gap_after_a_kill.md)
- [A TensorBoard folder that couldn't be written refused a host](unwritable_tensorboard_folder_refuses_a_host.md)

## Other bugs

- [Balancing counts padding under some ways to mask a loss](balancing_counts_padding_under_other_poolings.md)
- [CI failed on downloads](ci_needs_a_model_that_is_not_always_served.md)
- [A cut between two racks stopped training for over 40 time-outs](cut_between_racks_stops_training.md)
- [Runs of earlier releases lack later records (open)](earlier_runs_lack_later_records.md)
- [A failed `prepare --overwrite` left the new mask with the old tokens](failed_overwrite_leaves_new_mask_with_old_tokens.md)
- [A store that keeps failing some writes ends the job (K45)](lasting_failures_of_a_store_end_the_job.md)
- [A layer's name stopped a job that logged to MLflow](layer_name_that_mlflow_rejects_stops_the_job.md)
- [Masked arrays lost their mask](masked_arrays_lose_their_mask.md)
- [New refusals stop unedited scripts from resuming their runs of 0.5.0](new_refusals_stop_earlier_scripts.md)
- [A stage of 0.3.0 that began from a run with two Llamas didn't resume with its script](old_stage_after_a_preference_run_cannot_resume.md)
- [`c.000` and `c.001` shared one mask](outputs_that_differ_in_their_suffix_share_a_mask.md)
- [Pages disagree about faults and retention](pages_disagree_about_faults_and_retention.md)
- [A second stage stated another context length](second_stage_states_another_context_length.md)
- [Problems that were seen, and have no test yet](seen_without_a_test.md)
- [The Slurm job failed although its run had finished](slurm_job_fails_although_the_run_finished.md)
- [The storms' check excuses too much](storms_excuse_too_much.md)
