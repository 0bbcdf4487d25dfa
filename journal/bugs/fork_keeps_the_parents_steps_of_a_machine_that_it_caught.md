# A fork that catches a machine keeps its steps in the parent

**Found by:** a model tester of the fixes to verdicts, with the script `fork_keeps_the_parents_steps_of_a_machine_that_it_caught`.

**How it showed:** The fork's wrong step was found, but the same machine's wrong step before the fork stayed proven.

**Cause:** A run's suspicions and rechecks begin at its own first step.

**Fix:** The verdict applies a child's suspects to its ancestors' steps. `train` and `reference` replay those on another machine as they start, and log the agreement in the child. The child trains on meanwhile, or one bar would keep every later host of a fleet from joining.

**Cost:** That replay runs on one machine, and needs the parent's data. Without it the child stays unproven.

**Test:** `test_a_fork_that_catches_a_machine_doubts_its_steps_in_the_parent` in `tests/audit/test_lasting_verdicts.py`.
