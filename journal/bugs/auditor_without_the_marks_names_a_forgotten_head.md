# An auditor who may not read `cluster/` can name a head that MinIO forgets

**Found by:** the second model tester of the stores, with no script.

**How it showed:** A writer died between an entry's two `PUT`s, `verify` printed that entry's hash, and a loss of power took it away.
`verify --head` then accuses the sound run.

**Cause:** Only a mark under `cluster/settle/` shows that an entry is durable.

**Fix:** **Open.** To leave such an entry out for a minute was tried and undone: it [hid a finished
rewind](status_shows_an_entry_that_minio_forgets.md). Let the keys read `cluster/settle/`, which holds no secret.

**Test:** `tests/store/test_unsettled.py`: `test_and_nothing_that_may_be_forgotten`, an expected failure.

**Cost:** None.
