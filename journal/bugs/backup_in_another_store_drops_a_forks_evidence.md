# A fork's backup in another store ignored its note

**Found by:** the model that [settled forks' verdicts](../a-fork-without-its-parent.md), by reading.

**How it showed:** `export` of an unproven fork's backup in a bucket only warned. `verify` of a sound one gave 2. And deleting `children/` or `objections.json`, which 0.5.0's format allows, lost evidence.

**Cause:** A parent in another store ended the verdict before the note was read. The notes lay outside the folders that the format lists.

**Fix:** Such a parent counts as one that is gone. The notes are in `sources/`.

**Test:** `test_a_backup_in_another_store_has_the_verdict_of_its_note` and `test_only_what_the_format_lists_is_needed`, in `tests/audit/test_parents.py`.
