# A backup of hard links made a lost race look won

**Found by:** a model, testing the `operator` part, with `operator/hard_link_backup_loses_an_accepted_amendment`.

**How it showed:** During `cp -al`, `amend` reported an amendment that was in no log.

**Cause:** A writer whose `link` found the name taken still took it for its own if its hidden file had two links, as
after a resent NFS request. The backup's link was the second.

**Fix:** It compares the two files' inodes.

**Test:** `tests/store/test_sweep.py`: `test_a_backup_of_hard_links_doesnt_win_a_lost_slot`.

**Cost:** None.
