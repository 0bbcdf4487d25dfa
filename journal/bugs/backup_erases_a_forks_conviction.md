# A backup erased a fork's conviction

**Found by:** a model reviewer of the store's fixes (`backup_erases_a_forks_conviction`, `backup_of_a_refused_fork_passes`).

**How it showed:** A wrong fork's backup passed. The backup's note had the parent's dispute, and was overwritten by that of the fork, which had moved and not heard of it. A damaged note was left out without a word.

**Cause:** `backup` copied the note's bytes if they were sound, and otherwise nothing.

**Fix:** It asks the ancestors, and writes the note afresh. If one can't be read, the backup keeps what it had heard, and a damaged note is a problem, with code 3.

**Test:** `test_a_backup_keeps_the_evidence_that_its_moved_fork_missed` and the next, in `tests/audit/test_parents.py`.

**Later:** A backup that was made during a dispute stayed unproven, if the parent was rechecked and archived before the next (`backup_keeps_a_cleared_doubt`). We tried a list of the states that the fork saw cleared, and the backup dropped its objections to those.
That also dropped a later, true objection to the same state, so a wrong copy passed (`backup_erases_a_second_conviction`), and we undid it.
Now an objection is named by the hash of the parent's last entry with evidence. A fork that finds the parent without objection notes the names of all such entries, and a backup drops only those. A later conviction has a new name. `test_but_not_what_the_fork_has_seen_lifted` and the next two check that.

**Cost:** A backup reads the parent's log. A note's writer reads all of it, if the parent has ever had evidence.
