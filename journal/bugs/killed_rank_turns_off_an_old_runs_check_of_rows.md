# A killed rank turned off an earlier run's check of rows

**Found by** a model tester of stored runs: `killed_rank_turns_off_an_old_runs_check_of_rows`. No release has it.

**How it showed.** A run of 0.3.0 went on with other rows if the rank that computed its old step again was killed.

**Cause.** Every error in that check became a notice.

**Fix.** If the rank fails, the script's own process computes the step. A store that is down gives 75.

**Test.** `tests/data/test_stated_rows.py`: `test_a_passing_fault_does_not_turn_the_check_off`.

**Cost.** That step takes the plain interpreter's time.
