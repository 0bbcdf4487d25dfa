# A superseded parent that had been rewound trained again

**Found by** the tester of the record under faults, a model: `history/superseded_parent_trains_again`.

**How it showed.** A returning host trained from step 1 to the fork's step, under a shorter schedule.

**Cause.** With no checkpoint left, the parent's length became a step that it hadn't saved.

**Fix.** The length is never more than the saved step, even if that is 0. The amendment also names the later ones that it drops.

**Test.** `tests/audit/test_superseding.py`: `test_a_superseded_run_with_no_checkpoint_trains_no_step`.

**Cost.** None.
