# `prune` deleted first where that made no room

**Found by:** a model that tested the stores, as a lead with no script. No release had it.

**How it showed:** With the log's disk full and `checkpoints/` mounted from another, it deleted the folder and gave 75, and the
log still named the checkpoint. With a link on the same full disk it could free nothing.

**Cause:** It took a link, and only a link, for another disk.

**Fix:** It compares the two folders' devices. A full linked disk also kept it from recording a renamed run as the folder's owner
(`store/prune_cannot_free_a_full_linked_disk_after_a_rename`). That record now waits for the next save.

**Test:** `tests/audit/test_prune.py`.

**Cost:** None.
