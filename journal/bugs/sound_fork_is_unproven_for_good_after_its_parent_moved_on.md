# A sound fork stays unproven once its parent has taken another path

**Found by:** a model tester of the fixes to verdicts, with the script `sound_fork_is_unproven_for_good_after_its_parent_moved_on`.

**How it showed:** Its steps were rewound while their machine was suspected, and the parent was amended. No job proves the fork.

**Cause:** Only the same digest in the parent's log lifts that doubt, and no recheck reaches rewound steps.

**Open.** It takes a fork that rechecks its parent's steps. Forking its checkpoint's folder lets a user go on.

**Test:** `test_a_sound_fork_can_be_proven_after_its_parent_has_taken_another_path` in `tests/audit/test_lasting_verdicts.py`, which is expected to fail.
