# `backup` replaced a sound shard with a damaged one

**Found by:** a model, testing the `store` part, with `backup_overwrites_a_sound_shard_with_a_damaged_one`.

**How it showed:** The run and the copy each lacked another shard of one checkpoint. After a backup, neither had the first.

**Cause:** It went by names and headers, and checked new shards only after it had written them.

**Fix:** Every file goes through `copy_file`, which keeps a sound target, and checks the source's bytes before it writes. The command ends with 3 or 75 if the copy lacks anything, and deletes nothing while the last checkpoint is lacking.

**Test:** `tests/store/test_backup_damage.py`: `test_it_joins_the_sound_shards_of_the_run_and_the_copy`.

**Cost:** Each backup reads the whole copy. This was not timed.
