# A start while the disk of `checkpoints/` was away advised starting over

**Found by:** a model tester of the fixes to the store, in the code. A model reproduced it with a bind mount (`start_while_checkpoints_disk_is_away`).

**How it showed:** `train` and `verify` gave code 3 and called the checkpoints missing. `train` advised a rewind to step 0.

**Cause:** A command knew of the mount only if it was there when the command began.

**Fix:** Each generation notes the mount point in `cluster/mounted`. If `checkpoints/` still leads there, is empty and is no longer mounted, that is an outage: the command waits, and then gives 75.
At first that also stopped an unsaved run that had moved onto that disk (`unsaved_run_moved_onto_its_checkpoints_disk_gives_75`).

**Test:** `tests/store/test_unmounted.py`: `test_and_so_does_a_command`.

**Cost:** If the disk is lost for good, that note must be deleted, as the message says. A mount point that holds files is believed, since a copy that replaced the disk looks the same. A run has no note until this release trains it.
