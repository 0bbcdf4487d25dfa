# An older log took up a voided checkpoint

**Found by:** a model that tested the stores, as a lead with no script. No release had it.

**How it showed:** After a void or a rewind, and a restore of an older log, `train` went on from the voided checkpoint, which may
hold a wrong result.

**Cause:** Only the lost entry said that it was void.

**Fix:** A file `voided` goes into each such folder before the entry is written, and no older log takes up a folder that has one.
A log that itself keeps the checkpoint still resumes from it, as that is the moment that was restored.

**Test:** `tests/store/test_mixed_copies.py`.

**Cost:** A rewind or a void lists `checkpoints/`, and writes one small file for each checkpoint that it gives up.
