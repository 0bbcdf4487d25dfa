# A parent that could not be read counted as sound

**Found by:** a model tester of verdicts (K10), with the script `unproven_fork_passes_once_its_parent_cannot_be_read`.

**How it showed:** A refused fork exported in silence after one byte of the parent's log rotted, or the parent was renamed.

**Cause:** `doubt_about` suppressed every error.

**Fix:** A parent that is there, but can't be read whole, makes the child unproven for every reader. For one that is gone, the verdict is unknown: `verify` and `report` give 2, unless `--parent` says where it is.

**Still open:** other readers then only warn. A fork is promised to work without its parent, deleting a parent is ordinary, and nothing says where a renamed one is.

**Cost:** `verify` of a fork whose parent was deleted never gives 0 again.

**Test:** `test_a_parent_that_cannot_be_read_is_never_taken_for_a_sound_one` and the next, in `tests/audit/test_lasting_verdicts.py`.
