# Work from before a fault lifted the doubt

**Found by:** a model tester of the core, with the script `doubt_is_lifted_by_work_from_before_the_fault`.

**How it showed:** A machine was freed without computing a step, and then trained wrong ones alone.

**Cause:** All stored rechecks counted towards its 20 right steps.

**Fix:** Doubts and rechecks record their generation, and only later rechecks count. Each failed self-test renews the doubt. Counting only the latest recheck was tried first, and kept half of a sound fleet in doubt for longer.

**Test:** `test_no_recheck_from_before_a_doubt_helps_to_end_it` in `tests/audit/test_lasting_verdicts.py`.
