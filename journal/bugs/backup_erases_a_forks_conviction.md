# A backup erased a fork's conviction

**Found by:** a model reviewer of the store's fixes (`backup_erases_a_forks_conviction`, `backup_of_a_refused_fork_passes`).

**How it showed:** A wrong fork's backup passed. The backup's note had the parent's dispute, and was overwritten by that of the fork, which had moved and not heard of it. A damaged note was left out without a word.

**Cause:** `backup` copied the note's bytes if they were sound, and otherwise nothing.

**Fix:** It asks the ancestors, and writes the note afresh. If one can't be read, the backup keeps what it had heard, and a damaged note is a problem, with code 3.

**Test:** `test_a_backup_keeps_the_evidence_that_its_moved_fork_missed` and the next, in `tests/audit/test_parents.py`.

**Review:** A backup that was made during a dispute then stayed unproven, if the parent was rechecked and archived before the next (`backup_keeps_a_cleared_doubt`). The fork's note now names the states that it saw cleared, and the backup drops its objections to those.

**Cost:** A backup reads the parent's log. It still stays unproven if the fork itself never heard of the dispute or of its end. Back up to a new place then.
