# One bad checkpoint at an amendment stopped every replay across it

**Found by** the tester of the operator's tools, a model: `operator/one_bad_checkpoint_makes_amended_steps_unreplayable`.

**How it showed.** A replay from step 1 computed the right state, dropped it, loaded the damaged one, and ended with 4.

**Cause.** A stretch could begin only from a stored checkpoint.

**Fix.** With no whole checkpoint since the amendment or the fork, the step before it is computed under its own spec, and its state is carried over in a temporary checkpoint. Always carrying the state was rejected: every replay of an amended run would need the disk for it.

**Test.** `tests/audit/test_recomputing.py`: `test_a_replay_computes_through_amendments_whose_checkpoints_are_bad`, `test_a_forks_damaged_origin_is_computed_in_its_parent`.

**Cost.** Past such damage, the stretch before it is computed twice, and `TMPDIR` holds one checkpoint.
