# `train --until` an earlier step called a missing checkpoint saved

**Found by:** the model tester of the operator's tools, as a lead with no script.

**How it showed:** With the files of step 20 gone, `train --until 19` said "Step 20 is saved", and gave 0.

**Cause:** The last checkpoint was read only if its step was exactly `--until`.

**Fix:** Each from that step on is read, the newest first, until one is whole.

**Test:** `tests/store/test_catching_up.py`: `test_an_earlier_until_calls_no_missing_checkpoint_saved`.

**Cost:** Such a call reads a checkpoint.
