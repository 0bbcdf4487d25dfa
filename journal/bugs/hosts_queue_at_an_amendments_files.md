# Hosts that start after an amendment queue at its files

**Found by:** the lead, on 64 real hosts that were started together with an `amend`.

**How it showed:** the generation began after 50 s, with 44 hosts. Two hosts had ended with code 75, after 30 s of tries to write the amendment's intent.

**Cause:** every host that starts finishes the intents that it finds. Each settled the amendment's log entry again, and a MinIO of several machines takes writes to one name in turn, so that took 9 to 25 s.
They had all read the intent before `amend` closed it, so each then wrote it again, and spoilt the others' checks that it was durable.

**Fix:** an entry that bears the mark of being durable is not settled again, and an intent is read once more before it is closed.

**Test:** `tests/store/restores/test_starting_together.py`. The fix was not timed on real hosts.

**Cost:** two or three more reads. Hosts that start within the second in which `amend` writes may still repeat its writes.
