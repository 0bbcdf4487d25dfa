# A void's note forgot generations beyond the last hundred

**Found by:** a model tester of operators' tools, with the script `void_forgets_a_fork_of_over_100_generations_ago` (K90).

**How it showed:** After the parent's log was restored, a fork of a voided step verified and exported.

**Cause:** The note listed the generations in the state, which keeps 100.

**Fix:** It lists them all.

**Test:** `test_a_voids_note_reaches_a_fork_of_over_a_hundred_generations_ago` in `tests/store/test_lost_voids.py`.

**Cost:** A void reads one entry for each generation of the run, and its note has a hash for each.
