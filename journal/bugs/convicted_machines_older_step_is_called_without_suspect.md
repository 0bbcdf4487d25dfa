# Sound machines don't void the old steps of one that no check named (open)

**Found by:** a model tester of faults, with the script `convicted_machines_older_step_is_called_without_suspect`.

**How it shows:** A machine errs from step 6 on, where spot checks can't see it. Three sound ones void its last step, find an older one wrong too, and end with code 4. The run stays unproven, so nothing wrong passes.

**Cause:** `_may_void` lets only the latest steps go, unless a check has pointed at a machine.

**Why it stays:** Rows that have changed on every machine give the same log. Voiding on would then delete every checkpoint of a sound run, as [another fix did](disputed_old_run_refuses_sound_machines.md) before it was undone. The ending names the replay and the rewind.

**Test:** `test_sound_machines_void_old_steps_of_a_machine_that_no_check_named` in `tests/cluster/protocol/test_juries.py`, an expected failure.
