# `backup` trusted a checkpoint that had rotted in the copy

**Found by:** a model, testing the `operator` part, with `backup_trusts_a_rotten_copy_and_deletes_the_sound_ones`.

**How it showed:** It deleted the copy's two whole checkpoints, and ended with 0.

**Cause:** It went by names and headers, and checked new shards only after it had written them.

**Fix:** Every file goes through `copy_file`, which keeps a sound target, and checks the source's bytes before it writes. The command ends with 3 or 75 if the copy lacks anything, and deletes nothing while the last checkpoint is lacking.

**Test:** `tests/store/test_backup_damage.py`: `test_it_mends_a_file_that_has_rotted_in_the_copy`.

**Cost:** Each backup reads the whole copy. This was not timed.
