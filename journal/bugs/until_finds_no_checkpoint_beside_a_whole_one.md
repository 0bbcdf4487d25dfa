# An early `--until` advised starting over beside a whole checkpoint

**Found by:** a model tester of the operator's tools (`until_finds_no_checkpoint_beside_a_whole_one`).

**How it showed:** A backup's only whole checkpoint was of step 20, which its log had retired. `train --until 20` said that none was left,
and its advice voided that one.

**Cause:** A retired checkpoint is taken back only by a generation, which needs a step to take. The message didn't know of those that were
passed over for that.

**Fix:** It names that checkpoint, and the `--until` that goes on from it.

**Test:** `tests/store/test_catching_up.py`: `test_an_early_until_names_the_retired_checkpoint_that_is_whole`.

**Cost:** None.
