# An older log misses a void that only a later checkpoint shows

**Found by:** the second model tester of the stores (`older_log_misses_a_void_that_a_later_checkpoint_shows`).

**How it showed:** A backup from during a bad host's stay was copied over the run. It resumed from wrong bits, and a redone step then ended
the job with code 4.

**Cause:** Only the marks of the log's own checkpoints are read, and the backup's have none.

**Fix:** Each void leaves a note in `checkpoints/.voids/`. A start repeats those whose fault the
log lacks, and readers refuse the checkpoints that they void. A note has the hashes of the generations that led to it, so a copy that was
trained apart, or a new run in that folder, ignores it.

To read the marks of all folders was tried first. But a void deletes its checkpoints unless they were kept for good, and so mostly leaves no mark.

Models that reviewed the fix found these flaws in it:

- A copy without hidden files lost the note (`voided_checkpoint_trains_on_if_the_hidden_note_is_not_copied`). A voided folder's mark now has a copy.
- A note reached a log from before a user's rewind, whose later steps were others (`void_after_a_rewind_voids_the_sound_log_restored_to_undo_it`).
  To leave those generations out was not enough (`void_after_a_rewind_between_checkpoints_voids_the_sound_log`,
  `void_under_an_older_log_voids_the_newer_sound_log`), and lost the bar (`log_from_before_any_rewind_lets_the_wrong_host_back`). For each
  generation that computed no wrong step, a note now has the last step that the two histories have in common. A log past that ignores it.
- A log that lost no step still jumped to the newest checkpoint (`repeated_void_skips_the_kept_checkpoints_before_it`). It now goes on from its own.
- A checkpoint that was taken up on the way to a void passed for the log's own. That hid a lost amendment
  (`repeated_void_trains_on_without_a_lost_amendment`) and a second void (`take_up_hides_the_second_void`). It no longer does.

A backup that is restored into an empty folder has no trace of a later void, so nothing can be done for it.

**Test:** `tests/store/test_catching_up.py`: `test_a_backup_that_is_copied_over_the_run_heeds_it_once`, the two after it, and
`tests/store/test_lost_voids.py`.

**Cost:** A small file for each void, and a listing at each start and each read of a checkpoint. A start no longer reads a mark in every kept
folder, which cost it up to a second for each unreadable one.
