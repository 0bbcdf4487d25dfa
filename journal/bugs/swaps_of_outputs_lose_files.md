# The swap of an output's files could lose them

**Found by:** a model tester, before the swap was released.

**How it showed:** Four `prepare --part --overwrite` ran at once in one folder, on a disk without locks. One part lost both its old and its new tokens. Another ended with code 0 and still had the old ones.
Also, after a kill, a user renamed the surviving files and ran the line again. The renamed files then led nowhere. And a `prepare` without a mask left a killed writer's hidden files for good.

**Cause:** All outputs of a folder shared one hidden folder, which every writer took for a killed one's and deleted. It knew the links only by their first names. A writer of one file never looked.

**Fix:** Each output has its own hidden folder, `.NAME.swap`. The next writer of that output makes a plain file of every link to it in the output's folders, whatever its name is now.

**Test:** `tests/test_swaps.py`, from `test_without_locks_another_output_may_be_replaced_at_any_moment` on.

**Cost:** What a kill has left stays until that same output is written again.

**Still open:** After a kill, a link that is moved to another folder leads nowhere, and the next writer deletes its file. Without locks, two overwrites of the same output can still disturb each other.
