# Ranks shared a dataset's buffer

**Found by:** a model, testing the `connectors` part, with `connectors/ranks_share_a_datasets_read_buffer`.

**How it showed:** With a buffer from `mmap.mmap(-1, n)`, ranks trained on each other's rows.

**Cause:** Such memory stays shared across a fork.

**Fix:** The process that forks ranks maps the script's nameless shared memory privately. A lock around reads was rejected, since a class may remember what its buffer holds. The first version also remapped the user's own process in a replay.

**Test:** `tests/data/test_ranks_rows.py`: `test_ranks_do_not_share_a_datasets_buffer`.

**Cost:** An anonymous map is copied once a host, and once a rank in `replay` and `evaluate`. A script no longer sees what ranks write to such memory. A scratch file with a name is still shared, and only the rows' hashes guard it.
