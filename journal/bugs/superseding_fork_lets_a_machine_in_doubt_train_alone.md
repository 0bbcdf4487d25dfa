# A fork forgot its parent's bad machines

**Found by:** a model tester of operators' tools, with the script `superseding_fork_lets_a_machine_in_doubt_train_alone`.

**How it showed:** After `fork --supersede`, the machine in doubt trained alone, and its wrong steps exported.

**Cause:** A fork's log began with no doubts.

**Fix:** Its second entry puts the parent's barred and doubted machines in doubt. A fork of a named folder has none, since that is how a user goes on with a suspect.

**Test:** `test_a_fork_keeps_its_parents_machines_in_doubt` in `tests/audit/test_lasting_verdicts.py`.
