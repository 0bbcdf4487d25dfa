# A take-up left no spare beside a whole checkpoint

**Found by:** a model tester of backups and upgrades (`take_up_leaves_no_spare_beside_a_whole_checkpoint`). No release had it.

**How it showed:** The checkpoint that an older log had taken up was damaged. `train` advised starting over, though the one before it was whole.

**Cause:** Only a logged digest proved a spare, and the steps that a take-up passes over have none.

**Fix:** Such a step's checkpoint is proven if its generation went on to save one that the log keeps.

**Test:** `tests/store/test_catching_up.py`: `test_the_one_before_stands_in_if_it_is_damaged_later`.

**Cost:** None. One of another generation stays unproven, and `fork` takes its folder.
