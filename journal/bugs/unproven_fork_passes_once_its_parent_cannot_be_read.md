# A parent that could not be read counted as sound

**Found by:** a model tester of verdicts (K10), with the script `unproven_fork_passes_once_its_parent_cannot_be_read`.

**How it showed:** A refused fork exported in silence after one byte of the parent's log rotted, or the parent was renamed.

**Cause:** `doubt_about` suppressed every error.

**Fix:** A damaged parent is read as far as it can be, and its evidence counts. For one that is gone, the verdict is unknown: readers warn, and `status` and `verify` say so.

**Still open:** they go on, with code 0. A fork is promised to work without its parent, and nothing says where a renamed one is.

**Test:** `test_a_parent_that_cannot_be_read_is_never_taken_for_a_sound_one` in `tests/audit/test_lasting_verdicts.py`.
