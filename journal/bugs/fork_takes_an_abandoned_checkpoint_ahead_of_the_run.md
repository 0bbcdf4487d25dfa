# `fork --step` took an abandoned state that lay ahead of the run

**Found by** a tester of the fixes to audits, a model: `operator/fork_takes_an_abandoned_checkpoint_ahead_of_the_run`.

**How it showed.** The run had taken another path, but hadn't reached that step again, and the fork began from the old one.

**Cause.** The first fix for [fork_silently_takes_an_abandoned_checkpoint](fork_silently_takes_an_abandoned_checkpoint.md) compared only the checkpoint's own step.

**Fix.** The two histories are compared at the last step that both have.

**Test.** `tests/audit/test_superseding.py`: `test_a_step_never_selects_a_state_that_the_run_has_abandoned`.

**Cost.** None.
