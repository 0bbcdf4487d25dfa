# A void that landed on a checkpoint kept a barred host's older wrong steps

**Found by:** the tester of the record under faults, a model
(`history/void_that_lands_on_a_checkpoint_keeps_wrong_steps`).

**How it showed:** A lone bad host had cleared its own steps, and was barred once others joined. With a checkpoint at
the step that the void went back to, its wrong steps stayed, listed as cleared.

**Cause:** The search for an older fault begins when a redone step differs, and there was no step to redo.

**Fix:** The first voided step is then compared with its first try, unless the barred host only began there. Where every
step has a checkpoint, the stride of the voids doubles. Resuming from an earlier checkpoint would have broken the
promise to resume from the last one. Comparing with the step's latest try was wrong: the bad host had made that one
after an earlier void, and sound steps were voided.

**Test:** `tests/cluster/protocol/test_voiding.py`.

**Cost:** With a checkpoint at every step, up to about as many sound steps as wrong ones are voided too.
