# A save committed a damaged shard that it found under its name

**Found by:** a model, testing the `store` part, with `store/save_after_restore_commits_a_stale_damaged_shard`.

**How it showed:** After a restore, a generation had the number of one in the lost history. Its save kept that one's
damaged shard, and reported success. With another layout, the job ended instead
(`operator/restored_run_dies_on_shards_of_its_reused_generation`).

**Cause:** The writer compared only the header of a file that existed. Specs, sources and starting weights were trusted
by their names.

**Fix:** A generation skips every number that a folder has. A shard that exists is compared byte for byte. A file that
is named by its hash is compared too, and written again if it differs.

**Test:** `tests/store/test_restores.py`: `test_a_save_after_a_restore_takes_no_file_of_the_lost_history`.
`tests/store/test_sweep.py` has the two comparisons.

**Cost:** A `generation` entry has the new key `skipped`. After a lost reply, a shard is read back.
