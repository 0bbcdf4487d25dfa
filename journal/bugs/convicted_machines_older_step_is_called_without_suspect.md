# Sound machines didn't void the old steps of one that no check named

**Found by:** a model tester of faults, with the script `convicted_machines_older_step_is_called_without_suspect`.

**How it showed:** A machine errs from step 6 on, where spot checks can't see it. Three sound ones voided its last step, found an older one wrong too, and ended with code 4.

**Cause:** Changed rows or code give the same log as a bad machine, and voiding for those [deletes a sound run](disputed_old_run_refuses_sound_machines.md). `_may_void` guessed by the step's age which it was.

**Fix:** The log knows. A generation's entry has the step after which its release committed all of them, and that release checks each read against the spec or logs its hash. A vote voids a step of any age if release and rows are the same, and otherwise none.

**Limit:** If every machine errs alike, as with a bug on one kind of processor, the vote goes against a sound run, back to its start. So a void by vote keeps the files of its newest checkpoint. A row that a class gave wrongly only once looks like changed data, and ends the job with code 4.

**Test:** `test_sound_machines_void_old_steps_of_a_machine_that_no_check_named` in `tests/cluster/protocol/test_juries.py`, and the last three of `test_search.py` there. Those replace a test that stood for changed data by making all hosts err, which is now the limit above.
