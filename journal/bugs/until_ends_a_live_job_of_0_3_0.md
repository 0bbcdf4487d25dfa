# An `--until` of a saved step ended a live job of 0.3.0

**Found by:** a model tester of the operator's tools (`until_ends_a_live_job_of_0_3_0`).

**How it showed:** That job ended with code 2, and no save.

**Cause:** The entry that keeps the step has format 3, and its writer lacked [the other commands'
check](new_command_ends_a_live_job_of_0_3_0.md).

**Fix:** It makes that check. A live `reference` of 0.3.0 ends at any other writer's entry, its own release's too.

**Test:** `tests/audit/test_interject.py`: `test_nor_does_an_until_pin_a_saved_step_under_it`.

**Cost:** None.
