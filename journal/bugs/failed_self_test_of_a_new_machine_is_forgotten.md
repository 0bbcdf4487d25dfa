# A new machine's failed self-test was forgotten

**Found by:** a model tester of the core, with the script `failed_self_test_of_a_new_machine_is_forgotten`.

**How it showed:** Restarted, it trained alone, and its wrong steps passed.

**Cause:** A failure was logged only if it cast doubt on a saved step.

**Fix:** Every failure is logged, and puts its machine in doubt.

**Test:** `test_a_machine_with_no_step_is_in_doubt_after_a_failed_self_test` in `tests/audit/test_lasting_verdicts.py`.
