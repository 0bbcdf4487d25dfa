# A full disk left voided checkpoints unmarked for good

**Found by:** a model that tested the stores, as a lead with no script.

**How it showed:** A rewind could write no marks, and neither could the next start. An older log would then have taken those checkpoints up.

**Cause:** Only the first generation after a rewind tried again.

**Fix:** Each generation's first sweep makes the marks that are missing, in place of that one try.

**Test:** `tests/store/test_mixed_copies.py`: `test_any_later_start_marks_what_a_full_disk_had_no_room_for`.

**Cost:** Two small requests for each voided checkpoint, in each generation.
