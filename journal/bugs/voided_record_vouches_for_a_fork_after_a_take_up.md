# `verify` passes a fork of a voided checkpoint after a restore

**Found by:** a model tester of the last fixes to the store (`voided_record_vouches_for_a_fork_after_a_take_up`).

**How it showed:** The parent's log was restored from before a void, repeated it, and took up a later checkpoint. `verify` then passed a fork of a wrong checkpoint.

**Cause:** `step_record` returns the voided record of a step that a take-up passed over, so the step seems redone to the same digest. And a repeated void
[spares any checkpoint past the log's end](fork_past_a_repeated_void_is_called_voided.md), since a fork doesn't record its origin's generation.

**Open.** No fix has been tried. `step_record` could treat a rewind as it does a generation that began earlier.

**Test:** The last two of `tests/store/test_lost_voids.py`, which are expected to fail.
