# `backup` copied damage, and never mended it (K6)

**Found by:** a model, testing the `store` part, with `backup_copies_damage_and_never_mends_it`.

**How it showed:** A damaged spec, entry and `run.json` stayed in the copy after the run's were sound again, and each backup ended with 0.

**Cause:** It went by names and headers, and checked new shards only after it had written them.

**Fix:** Every file goes through `copy_file`, which keeps a sound target, and checks the source's bytes before it writes. The command ends with 3 or 75 if the copy lacks anything, and deletes nothing while the last checkpoint is lacking.

**Test:** `tests/store/test_backup_damage.py`: `test_it_names_a_damaged_file_and_takes_it_once_it_is_sound`.

**Cost:** Each backup reads the whole copy. This was not timed.
