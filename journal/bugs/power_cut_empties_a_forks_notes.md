# A power cut emptied a fork's note, and its place in a backup

**Found by:** the core's tester, a model (`power_cut_empties_a_forks_note`, `power_cut_after_a_backup_lets_a_wrong_fork_pass`). No release had it.

**How it showed:** A sound fork was refused once its parent had gone. A parent that was restored from such a backup skipped the empty place, and never told its wrong fork.

**Cause:** `replace` synced a file's bytes only under `checkpoints/`. A place had no hash, and any file of that name counted as sound.

**Fix:** `replace` syncs them. A place is self-hashed. `verify` names a damaged place or note, `backup` doesn't copy it, and the child's next start mends it.

**Test:** `test_a_damaged_place_or_note_is_named_and_then_mended` in `tests/audit/test_parents.py`.
