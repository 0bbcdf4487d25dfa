# A restored parent overrules its fork's note (open)

**Found by:** a model reviewer of the last fixes, with the script `wrong_fork_passes_after_its_parent_is_restored`.

**How it showed:** A wrong fork passed once its disputed parent was replaced by an older backup, though its note had the dispute. A backup from before the fork also loses the fork's place, while the note still says `linked`.

**Cause:** The note counts only if the parent can't be read.

**Fix:** None tried. An objection could record the parent's head, and count until a log with that head lifts it.

**Test:** `test_a_parents_older_backup_does_not_prove_a_fork` in `tests/audit/test_parents.py`, an expected failure.

The next test there shows its second find, `backup_of_a_fork_keeps_a_link_that_it_never_had`: a backup made after the parent has moved copies `linked`, though the parent never had its place.
