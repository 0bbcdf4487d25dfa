# A search ended the job for lack of a second machine, though it had one

**Found by:** a model that read the search for older wrong steps, as a lead with no script.

**How it showed:** In the simulator, a redo differed on three hosts of one machine, while a host of another was in quarantine or had no ranks. The job ended with code 4 and asked for a second machine.

**Cause:** Only the hosts that had done the redo were considered.

**Fix:** If the job's hosts include a witness, all are taken back and moved round, and the step is redone. After as many such redos as there are hosts, the job ends as before.

**Test:** `tests/cluster/protocol/test_one_machine.py`: `test_a_search_calls_on_a_second_machine_that_has_no_part_in_the_redo`.

**Cost:** Such a redo ends every quarantine.
