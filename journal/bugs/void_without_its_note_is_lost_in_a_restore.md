# A void without its note is lost in a restore

**Found by:** a model tester of the fixes to the cluster, as a lead.

**How it showed:** A leader was killed between a void's entry and its note, and an older log was then restored. The run resumed on the wrong weights.

**Cause:** The entry was the void's only record. The note's write could also fail for 3 s, with no kill. Only a generation that had loaded to train wrote a missing note, so after a void that ended the job, nothing did.

**Narrowed:** every start, and every collection of garbage, now writes the missing notes. A leader collects just after a void, and a new leader when it takes over.

**A first try failed.** It wrote the note itself before the entry. In between, `verify` called the run's log an older one, and a host's start repeated the void and took the leader's slot.

**Fixed,** by a rule: a void or a rewind is durable beside the checkpoints before it is in the log, as an [intent](../intents.md) that any writer finishes.

**Tests:** `test_a_void_whose_writer_was_killed_just_after_its_entry` in `tests/store/test_lost_voids.py`, `tests/store/test_intents.py` and `tests/cluster/protocol/test_cut_voids.py`.
