# On a full disk, `prune` deleted what a pending rewind needed

**Found by:** the operator's tools' tester, by reading. It also saw an `amend` take effect after it had ended with code 75.

**How it showed:** A rewind or an amendment had written its intent, and then found the disk full. The next writer finishes such an intent, but the error didn't say so. A `prune` that made room could delete the checkpoint that the rewind then resumed from.

**Cause:** On a full disk `prune` deletes first, and judged by the log alone.

**Fix:** It refuses that step. And a command whose entry fails says that its change may still take effect.

**Test:** `test_on_a_full_disk_it_spares_what_a_rewind_that_was_cut_short_needs` in `tests/audit/test_prune.py`.

**Cost:** None.
