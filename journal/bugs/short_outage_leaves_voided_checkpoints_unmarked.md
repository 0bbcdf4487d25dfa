# A short outage left voided checkpoints unmarked

**Found by:** a model that tested the stores (`store/short_outage_leaves_voided_checkpoints_unmarked`). No release had it.

**How it showed:** After half a second of 503s during a rewind, an older log took up a voided checkpoint.

**Cause:** A mark was tried once, so that a full disk would not hold up a rewind.

**Fix:** It is tried for up to 3 s. After a longer outage the rewind still counts, and the next generation makes the marks.

**Test:** `tests/store/test_stubborn_buckets.py`: `test_a_rewind_marks_its_checkpoints_after_a_passing_fault`.

**Cost:** If the checkpoints' disk is full, a rewind and the next start each wait up to 3 s more.
