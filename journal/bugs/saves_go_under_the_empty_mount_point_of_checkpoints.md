# Saves went under the empty mount point of `checkpoints/`

**Found by:** a model tester of the operator's tools (`saves_go_under_the_empty_mount_point_of_checkpoints`).

**How it showed:** `checkpoints/` led to another disk, which was unmounted for four seconds. The job reported saves meanwhile, and those
were missing once the disk was back. Release 0.3.0 has it too.

**Cause:** Only a link that dangled, or an empty `log/`, counted as an outage.

**Fix:** A command notes whether that folder is on a mount of its own, and tells its ranks. If it no longer is, every write,
listing and miss in it is an outage. Two first tries failed: each process noted it for itself
(`generation_that_begins_while_checkpoints_is_unmounted`), and any other inode counted, so that a job whose plain folder was removed never
saved again (`job_never_saves_again_once_checkpoints_is_removed`). A third missed a link to a folder inside the disk, if the mount point had one too
(`saves_go_under_the_mount_point_above_a_linked_folder`), and trusted a folder with older checkpoints in it
(`saves_go_under_a_mount_point_that_hides_old_checkpoints`).

**Test:** `tests/store/test_unmounted.py`.

**Cost:** A few system calls for each such call. If a copy takes the disk's place under a live job, the job must be started again. A command that starts while the disk is away can't know of it.
