# `inspect` called a newly amended run damaged

**Found by** the tester of the operator's tools, a model: `operator/inspect_calls_an_amended_run_damaged`.

**How it showed.** After a rewind and an amendment at a step with no checkpoint, it ended with 3.

**Cause.** A stretch could begin only from a checkpoint at or after its amendment.

**Fix.** That of [one_bad_checkpoint_makes_amended_steps_unreplayable](one_bad_checkpoint_makes_amended_steps_unreplayable.md): the steps before are redone under their own spec.

**Test.** `tests/audit/test_recomputing.py`: `test_inspect_reaches_an_amendment_that_has_no_checkpoint_yet`.

**Cost.** None.
