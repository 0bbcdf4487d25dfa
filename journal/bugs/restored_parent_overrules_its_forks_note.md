# A restored parent overruled its fork's note

**Found by:** a model reviewer of the last fixes, with the script `wrong_fork_passes_after_its_parent_is_restored`.

**How it showed:** A wrong fork passed once its disputed parent was replaced by an older backup, though its note had the dispute.

**Cause:** The note counted only if the parent couldn't be read.

**Fix:** An objection records the parent's last entry and its suspects. If the parent's log lacks that entry, they count as the fork's own suspects, so a replay of their steps on another machine proves or convicts it. If the parent lacks the forked state too, the objection stands.

**Test:** `test_a_parents_older_backup_does_not_prove_a_fork` and the next two, in `tests/audit/test_parents.py`.

**Cost:** That replay, even if the parent had proved the steps before it was restored and the fork never heard of it.

The reviewer's second find, `backup_of_a_fork_keeps_a_link_that_it_never_had`, went with [the link itself](../a-fork-without-its-parent.md). Every reader now says of such a backup that it can't tell.
