# An older log took up a voided checkpoint

**Found by:** a model that tested the stores, as a lead with no script. No release had it.

**How it showed:** After a void or a rewind, and a restore of an older log, `train` went on from the voided checkpoint, which may
hold a wrong result.

**Cause:** Only the lost entry said that it was void.

**Fix:** An empty file `voided` goes into each such folder just after the entry, and no older log takes up a folder that has one. A log
that itself keeps the checkpoint still resumes from it, as that is the moment that was restored.

The first try wrote the marks before the entry. A distant `rewind` then never got ahead of a fast job, a full disk for checkpoints
stopped a rewind (`store/rewind_fails_when_the_checkpoints_disk_is_full`), and a copy marked its original's linked folder
(`store/rewind_of_a_copy_voids_the_originals_linked_checkpoints`). So a kill or a store's failure just after the entry leaves no marks.
The next generation then makes them, for the checkpoints that the log has voided. Until then only the entry says so.

**Test:** `tests/store/test_mixed_copies.py`.

**Cost:** A rewind or a void lists `checkpoints/`, and writes one small file for each checkpoint that it gives up. The next generation
writes those again.
