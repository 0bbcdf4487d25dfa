# `verify` passed a fork of a voided checkpoint after a restore

**Found by:** a model tester of the last fixes to the store (`voided_record_vouches_for_a_fork_after_a_take_up`).

**How it showed:** The parent's log was restored from before a void, repeated it, and took up a later checkpoint. `verify` then passed a fork of a wrong checkpoint.

**Cause:** `step_record` returned the voided record of a step that a take-up passed over, so the step seemed redone to the same digest. And only the parent's log was asked. A restored one may lack the void or the fork's head, and its repeated void
[spares any checkpoint past its end](fork_past_a_repeated_void_is_called_voided.md).

**Fix:** `step_record` looks for a take-up before each later generation. A fork records its place in the parent's history, and `verify` compares that with the notes of the parent's voids, which outlast a restore of the log.
At first, notes that couldn't be read cost 30 seconds and hid the earlier ancestors (`parents_purged_checkpoints_clear_a_voided_fork`). They now cost one second and a note.
And a checkpoint from within a wrong host's stay without spot checks passed until the parent had searched it (`parents_restore_still_clears_a_wrong_fork`). It is now in doubt until the parent starts that search.
A fork of rewound steps passed too (`restore_clears_a_fork_of_rewound_wrong_steps`). As in the log, a host's void that goes back as far as the rewind now counts against it.

**Test:** `tests/store/test_lost_voids.py`: `test_a_parents_restore_clears_no_fork`, and the two before it.

**Cost:** A key, `descent`. A fork by 0.3.0 lacks it, and is judged only while its parent's log has its head. If a restore loses a redo that agreed, and its checkpoint is gone, a fork from before the void fails again. Steps that an older log gave up count as rewound, so a sound fork of them can fail until its parent has the step again.
