# A fork that catches a machine keeps its steps in the parent

**Found by:** a model tester of the fixes to verdicts, with the script `fork_keeps_the_parents_steps_of_a_machine_that_it_caught`.

**How it showed:** The fork's wrong step was found, but the same machine's wrong step before the fork stayed proven.

**Cause:** A run's suspicions and rechecks begin at its own first step.

**Open.** Calling the fork unproven is easy, but nothing could then prove it: a job can't recheck another run's steps. `replay` of the fork does check them.

**Test:** `test_a_fork_that_catches_a_machine_doubts_its_steps_in_the_parent` in `tests/audit/test_lasting_verdicts.py`, which is expected to fail.
