# An auditor who may not read `cluster/` could name a head that MinIO forgets

**Found by:** the second model tester of the stores, with no script.

**How it showed:** A writer died between an entry's two `PUT`s, `verify` printed that entry's hash, and a loss of power took it away.
`verify --head` then accuses the sound run.

**Cause:** Only a mark under `cluster/settle/` shows that an entry is durable.

**Fix:** With such keys, `verify`, `report`, `replay` and `fork` wait until the last entry has a successor or is a minute old, and leave it
out if it has gone by then. `status` must not wait, so it shows that entry's state, but the hash of the one before. To leave the entry out for
that minute was tried first, and [hid a finished rewind](status_shows_an_entry_that_minio_forgets.md).

**Test:** `tests/store/test_unsettled.py`: `test_and_gets_no_head_that_is_then_forgotten`.

**Cost:** With such keys, those commands wait for up to a minute after a job's last entry.
