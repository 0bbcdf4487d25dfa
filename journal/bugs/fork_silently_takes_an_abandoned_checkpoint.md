# `fork --step` took a state that the run had abandoned

**Found by** the tester of the store, a model: `store/fork_silently_takes_an_abandoned_checkpoint`.

**How it showed.** After a rewind and an amendment, a fork of a step that the run had trained again began from the old, voided state.

**Cause.** Any voided checkpoint of that step stood in for a kept one.

**Fix.** A voided checkpoint is taken only if the log has no other digest for its step. Undoing a rewind so still works, and the abandoned state can be named by its folder.

**Test.** `tests/audit/test_superseding.py`: `test_a_step_never_selects_a_state_that_the_run_has_abandoned`.

**Cost.** None.
