# A rank that was killed in a proof stranded a restored run

**Found by:** a model tester of backups and upgrades (`killed_rank_in_the_proof_strands_a_restored_run`). No release had it.

**How it showed:** That start gave code 3, and so did every later one.

**Cause:** The job was started without the proof, and [its failed generations](failed_start_makes_an_older_log_drop_an_amendment.md) ruled another proof out.

**Fix:** A passing fault in the proof gives code 75, and failed generations no longer count.

**Test:** `tests/store/test_restores.py`: `test_a_passing_fault_in_that_proof_is_no_damage`.

**Cost:** None.
