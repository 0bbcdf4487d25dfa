# Saves went under the empty mount point of `checkpoints/`

**Found by:** a model tester of the operator's tools (`saves_go_under_the_empty_mount_point_of_checkpoints`).

**How it showed:** `checkpoints/` led to another disk, which was unmounted for four seconds. The job reported saves meanwhile, and those
were missing once the disk was back. Release 0.3.0 has it too.

**Cause:** Only a link that dangled, or an empty `log/`, counted as an outage.

**Fix:** A process notes that folder's inode when it opens the store. If another folder is there later, and holds no manifest, every write,
listing and miss in it is an outage. A copy with checkpoints in it may take the folder's place, as in a restore.
At first a rank that started meanwhile noted the mount point's, and called a sound checkpoint damaged
(`generation_that_begins_while_checkpoints_is_unmounted`). It now gets the inode from its host.

**Test:** `tests/store/test_unmounted.py`.

**Cost:** A `stat` or two for each such call. A command that starts while the disk is away can't know of it, and calls the checkpoints
missing.
