# Deleting rewound folders gave one head and seed another sample

**Found by:** a model tester.

**How it showed:** After a rewind, `--sample 2` replayed 4 steps where the guide's rule gives 20, and other steps once the rewound folders were deleted.

**Cause:** Stretches were cut at every checkpoint that could serve as a start, which includes the voided ones whose files exist. A fork's parent was cut by its present log, which the fork's head doesn't fix.

**Fix:** Only the checkpoints that the log keeps cut a stretch: at the head, or for a parent at the fork.

**Test:** `tests/audit/test_recomputing.py`: `test_a_sample_is_drawn_from_the_log_alone`.

**Cost:** A seed draws other stretches than it did, in a run with voided checkpoints, or a fork whose parent has deleted some.
