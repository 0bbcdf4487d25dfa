# A sound fork stays unproven once its parent has taken another path

**Found by:** a model tester of the fixes to verdicts, with the script `sound_fork_is_unproven_for_good_after_its_parent_moved_on`.

**How it showed:** Its steps were rewound while their machine was suspected, and the parent was amended. No job proves the fork.

**Cause:** Only the same digest in the parent's log lifts that doubt, and no recheck reaches rewound steps.

**Fix:** The fork [replays them itself](fork_keeps_the_parents_steps_of_a_machine_that_it_caught.md), since a replay reads the parent's log as it was at the fork.

That left out `weights=RUN`, which records no head of that log. Both kinds now find the parent's history by the step's digest.

**Test:** `test_a_sound_fork_can_be_proven_after_its_parent_has_taken_another_path` in `tests/audit/test_lasting_verdicts.py`.
