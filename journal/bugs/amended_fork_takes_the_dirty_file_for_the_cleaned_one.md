# A host took a dirty file for the cleaned copy that its run was amended to

**Found by:** a model that tested the fixes of amendments
(`amendments/amended_fork_takes_the_dirty_file_for_the_cleaned_one`,
`amendments/amended_fork_silently_trains_on_the_dirty_file`).

**How it showed:** A new fork was amended to a look-alike before its first start. Its host ended at the first cleaned
row, and said that the old file had changed.

With `reference` and a later step, it trained on the old file without a word: the search for the other data had hashed
the host's own dataset again, in place. A search now leaves that alone.

**Cause:** The first fix for look-alikes told them apart by the lists of hashes in the memo. A fork has none of its own
data, so the only guess was the cleaned copy's, which is a fingerprint of the run.

**Fix:** The memo notes where it read each list. Once an amendment has replaced a source, a list counts only for files
at such a place. Having `fork` keep its hashes would not have been enough, since the memo may be deleted.

**Test:** `tests/audit/test_look_alikes.py`.

**Cost:** In such a run, large files are read whole once more at each new place, and once after an upgrade.
