# A machine's earlier recheck of its own steps went on counting

**Found by:** a model tester of verdicts, with the script `machine_that_once_rechecked_itself_keeps_its_wrong_steps_proven`.

**How it showed:** It had rechecked them for another machine's error. When it was caught later, they were not rechecked again.

**Cause:** An agreement counted for every machine.

**Fix:** An agreement counts only for the machines that had no part in it.

**Test:** `test_a_recheck_by_a_machine_proves_none_of_its_own_steps_once_it_is_suspected` in `tests/audit/test_lasting_verdicts.py`.
