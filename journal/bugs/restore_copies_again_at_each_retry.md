# Each retry of a restore copied the checkpoints again

**Found by:** a model tester, who restored onto a nearly full disk before the new `restore` was released.

**How it showed:** Every try left one more set of copies, so freeing some space and running the line again made the disk fuller. Nothing was lost.

**Cause:** A restore names its copies by generations above every folder's, and the cut try's folders were the highest.

**Fix:** Each copy's `pending` says which plan made it. A retry with the same plan completes those folders, if the log hasn't reached their generation and no other folder is as high. No sweep can have touched them then.
Deleting the cut copies was rejected. A pending folder past a short log's end may have been committed, and its name would be used again.

**Test:** `tests/history/test_interrupted_restores.py`, from `test_a_retry_needs_no_room_for_a_second_copy` on.

**Cost:** A retry reads the cut copies. One that names another step still makes a new set, which the job's next start deletes if it is unused.
