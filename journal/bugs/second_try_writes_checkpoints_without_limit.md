# A second try wrote checkpoints without limit

**Found by:** a tester of the fixes to ranks, a model (`ranks/second_try_writes_checkpoints_without_limit`).

**How it showed:** While a redone step that differed was being spot-checked, about 100 folders piled up that nothing
committed. No release had this bug.

**Cause:** The ranks must run on with no commit, so the limit of two waiting checkpoints is lifted. They still saved on schedule.

**Fix:** The orders that lift the limit also call off the scheduled saves, by a flag that the ranks reduce with the step.

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** The leader's orders have one more field.
