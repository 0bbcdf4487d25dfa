# A fork wasn't told that a wrong result had voided its origin

**Found by:** the tester of the operator's tools, a model (`operator/fork_of_a_voided_checkpoint_is_not_told`).

**How it showed:** `verify` and the report passed a fork whose first state the parent had since voided. And `fork
--step` took a checkpoint that the user had rewound, though its host was later found wrong.

**Cause:** Nothing read the parent's log past the fork. A void names only the checkpoints that the run still has.

**Fix:** `audit/origins.py` looks for a later void under such a state, unless the run has redone it to the same digest.
`verify` and the report then fail the fork, and `--step` doesn't select it. The script's plain rewind is nothing against
a fork, and still isn't reported. `train` and `status` don't read the parent. A parent in another store is not called,
since a run may come from anyone: `verify` notes that.

**Test:** `tests/audit/test_origins.py`.

**Cost:** `verify` of a fork opens its parent's log, and reads all of it if that has a void before the fork's step.
