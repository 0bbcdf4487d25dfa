# Holes in a fork's verdict

**Found by:** a model tester of the fixes to the store and to verdicts. The tests are in `tests/audit/test_lasting_verdicts.py`.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `moved_parent_is_replaced_by_a_rerun_and_its_wrong_fork_verifies` | A parent was known only by its spec. | One with another digest at that step, or that began after the fork, gives the verdict unknown. | `test_a_rerun_in_its_parents_place_does_not_vouch_for_a_fork` |
| `fork_forgets_a_probation` | Only doubts were handed on. | The first entry has probations too. | `test_a_fork_keeps_its_parents_probations` |
| `bar_of_one_machine_frees_the_forks_other_bad_machines` | Unrelated machines shared one doubt, which a bar explains. | Each gets its own, also after a `readmit`. | `test_a_bar_in_a_fork_frees_no_other_suspect_of_its_parent` |
| `advice_after_a_differing_replay_launders_the_parents_wrong_step` | The message advised forking the parent again. | It advises a replay from step 1, and a rewind of the parent. A first try named a miscounted step, and ignored earlier wrong ones. The parent's log [is now told](parent_passes_after_its_forks_replay_differed.md). | `test_a_fork_that_catches_a_machine_doubts_its_steps_in_the_parent` |
| `fork_drops_the_note_of_evidence_that_its_parents_steps_still_await` | The intent went once the fork's own steps were proven. | A run that began from another keeps it. | `test_a_forks_restored_log_gets_back_the_evidence_against_its_parents_steps` |
| `sound_fork_is_refused_once_its_parents_checkpoint_disk_is_gone` | A regression: a missing disk counted as an unreadable log. | It counts as a missing parent. | `test_a_fork_is_read_without_the_disk_of_its_parents_checkpoints` |

**Cost:** Unless the parent still keeps the forked checkpoint, each verdict reads its log back to that step.
