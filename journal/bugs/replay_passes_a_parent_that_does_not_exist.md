# `replay` passed a `--parent` that doesn't exist

**Found by:** a model that tested the stores, as a lead with no script.

**How it showed:** `replay FORK --parent /nope` gave 0 if no step of the parent was replayed.

**Cause:** A parent was opened only for its steps.

**Fix:** Each one that is given is opened, and must have the fork's head.

**Test:** `tests/audit/test_nothing_compared.py`: `test_a_replay_checks_the_parent_even_if_no_step_is_in_it`.

**Cost:** Each given parent's log is read once more.
