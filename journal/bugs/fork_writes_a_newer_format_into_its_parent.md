# A fork broke the backups of an earlier release's live job

**Found by:** a model tester.

**How it showed:** After a fork by a newer release, the job's own `backup` and `verify` ended with code 2. A refused `--supersede` made the fork too.

**Cause:** The fork left its place in the parent in the newest format, although that document has never changed.

**Fix:** The place is written in the first format that had it. A parent writes its note into a child in the format of that child's last entry. `--supersede` looks for another release's job before it copies anything.

**Test:** `tests/job/test_in_force.py`: `test_a_fork_leaves_its_parent_a_note_that_earlier_releases_read` and `test_a_fork_that_may_not_supersede_its_parent_is_not_made`.

**Cost:** Writing a note reads one more entry of the log.
