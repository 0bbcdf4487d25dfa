# A log from before a void resumed from the voided checkpoint

**Found by:** the model tester of the operator's tools, as a lead with no script.

**How it showed:** A wrong result voided a pinned checkpoint, and an older log that still kept it was restored. `train` went on from its
wrong bits, in silence.

**Cause:** Only checkpoints past the log's end were looked at for the mark `voided`, and the mark didn't say why.

**Fix:** A wrong result's mark holds the fault. A start that finds one on a kept checkpoint rewinds as the void did, and no such checkpoint
is a spare. After a user's rewind it goes on and says so, since the restore may be meant to undo that.

`verify`, `export` and `fork` still took it (`older_log_exports_and_forks_a_voided_checkpoint`), and now read the mark too. At first an old
folder that couldn't be read ended the start (`unreadable_old_checkpoint_stops_a_resume`). It now gets a second, and is passed over. Its rewind also marked the sound
checkpoints that came after the void (`heeded_void_gives_up_the_good_checkpoints_after_it`). It now marks none, and the newest is taken up.

**Test:** `tests/store/test_catching_up.py`: `test_a_log_from_before_a_void_goes_back_too`.

**Cost:** None now: [a note of each void](older_log_misses_a_void_that_a_later_checkpoint_shows.md) has replaced the fault in the mark.
