# A faster bad machine got sound steps voided

**Found by:** a model tester of verdicts, with the script `faster_bad_machine_voids_sound_steps_and_checkpoints`.

**How it showed:** Beside one slower machine, it stole the row that it misread in both redos. The sound steps and their checkpoints were deleted, and its own were proven.

**Cause:** Two redos counted as independent if the hosts had changed places, but a place doesn't decide who computes a row.

**Fix:** A void takes redos with no machine in common ([stored verdicts](../stored-verdicts.md)).

**Test:** `test_a_bad_machine_voids_no_sound_step_and_is_barred` in `tests/cluster/protocol/test_juries.py`.

**Cost:** Those redos run on about a third of the machines each.
