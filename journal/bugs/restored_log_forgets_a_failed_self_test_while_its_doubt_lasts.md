# A restored log forgot a failed self-test while its doubt lasted

**Found by:** a model tester of the core, with the script `restored_log_forgets_a_failed_self_test_while_its_doubt_lasts`.

**How it showed:** The machine then trained alone, and its wrong steps passed.

**Cause:** Its intent was deleted once the steps were proven. Only a dispute's waited for the doubt to end.

**Fix:** Both wait.

**Test:** `test_a_restored_log_gets_a_failed_self_test_back_while_its_doubt_lasts` in `tests/audit/test_lasting_verdicts.py`.
