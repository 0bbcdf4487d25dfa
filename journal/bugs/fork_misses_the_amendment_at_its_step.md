# A fork missed an amendment that began right after its step

**Found by:** a model tester.

**How it showed:** A fork of a rewound step trained with a rate that had been replaced, or withdrawn. So did a slow fork of a live run that moved on to a later checkpoint.

**Cause:** The first took its job from the entry that saved the checkpoint, and missed all that was logged later. The second compared only the amendments before the step.

**Fix:** The job comes from the last state that kept the checkpoint. If a fork moves on to a step with other amendments in force, it ends with code 75.

**Test:** `tests/job/test_in_force.py`: `test_a_fork_of_a_rewound_step_has_what_was_amended_after_its_save` and `test_a_fork_that_moves_on_to_a_later_checkpoint_misses_no_amendment`.

**Cost:** A fork of a rewound step reads the whole log once more.
