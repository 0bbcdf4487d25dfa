# A parent's restored log proved a fork of rewound, wrong steps

**Found by:** a model tester of operators' tools, with the script `restored_parent_proves_a_fork_of_rewound_wrong_steps`.

**How it showed:** The parent had a dispute, was rewound and trained on. Once its log was restored from before that, the wrong fork verified and exported.

**Cause:** A dispute's intent is deleted when the run is sound again, and nothing read the rewind's mark. `recover` then kept the old log's wrong steps beside the redone ones.

**Fix:** A fork is unproven if only a mark tells of its rewind, and a later checkpoint's state has a machine suspected since. `recover` takes such a rewind for a parting of the two histories.

**Test:** `test_a_parents_restored_log_proves_no_fork_of_rewound_steps` and `test_nor_does_recovering_that_log` in `tests/audit/test_lasting_verdicts.py`.
