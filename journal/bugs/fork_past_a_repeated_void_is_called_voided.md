# `verify` accused a sound fork after its parent's log repeated a void

**Found by:** a model tester of the fixes to the store (`advised_fork_past_a_repeated_void_is_called_voided`).

**How it showed:** A log from before a void and an amendment gave code 3, with advice to fork the newest checkpoint. `verify` of that fork said that a wrong result had voided its origin.

**Cause:** Since [a restored log repeats a void](older_log_misses_a_void_that_a_later_checkpoint_shows.md), that entry can be later than a checkpoint that was saved after the void.

**Fix:** A repeated void doesn't count against a checkpoint past that log's last step. A first try compared generations, and did nothing, since a fork's origin has generation 0.

**Test:** `tests/store/test_lost_voids.py`: `test_a_repeated_void_spares_a_fork_of_what_was_saved_after_it`.

**Cost:** A fork of a voided folder past that step passed too, until [forks recorded their descent](voided_record_vouches_for_a_fork_after_a_take_up.md).
