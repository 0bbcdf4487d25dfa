# A skipped entry of the parent proved its fork

**Found by:** a model tester of verdicts, with the script `skipped_entry_of_the_parent_proves_its_unproven_fork`.

**How it showed:** The lost entry was the one at which the fork was made.

**Cause:** The walk began at that entry's hash, and so saw nothing.

**Fix:** The state is found by its step and digest, in any entry.

**Test:** `test_no_lost_entry_of_its_parent_proves_a_child` in `tests/audit/test_lasting_verdicts.py`.
