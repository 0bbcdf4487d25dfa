# A replay accused a fork whose repaired parent had gone on

**Found by:** a model that tested the operator's tools (`operator/replay_accuses_a_fork_of_a_repaired_parent_that_went_on`).

**How it showed:** It gave 4 once the parent had been rewound, amended and trained again.

**Cause:** A step with no record took its digest from the parent's present checkpoints.

**Fix:** It takes it from those at the fork's head.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
