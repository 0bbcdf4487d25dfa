# A finished search ended the job at the next bad host

**Found by:** the model tester of the clients' record, with `record/finished_search_ends_the_job_at_the_next_bad_host`.

**How it showed:** A search went back twice and ended well. Later, another bad host met a redo, and every restart ended with code 4. No host was named.

**Cause:** Two voids in a row that name no host are taken for a bug. A search's own voids name none, though a named host explains them.

**Fix:** They no longer count. The message also says what to do if the replay finds no difference.

**Test:** `tests/cluster/protocol/test_search.py`: `test_the_voids_of_a_finished_search_are_not_held_against_the_next_redo`.
