# A parent that could not be read counted as sound

**Found by:** a model tester of verdicts (K10), with the script `unproven_fork_passes_once_its_parent_cannot_be_read`.

**How it showed:** A refused fork exported in silence after one byte of the parent's log rotted, or the parent was renamed.

**Cause:** `doubt_about` suppressed every error.

**Fix:** A parent that is there, but can't be read whole, makes the child unproven for every reader. One that is gone has [left its evidence with the child](sound_run_never_passes_verify_without_its_parent.md).

**Limit:** For a parent in another store, readers have only the note, and [say that they can't tell](../a-fork-without-its-parent.md), until `--parent` names it. A run may come from anyone, so it may not make a reader or a job call another store.

**Test:** `test_a_parent_that_cannot_be_read_is_never_taken_for_a_sound_one` and the next, in `tests/audit/test_lasting_verdicts.py`.
