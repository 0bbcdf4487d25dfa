# A save during a void's redo started a false search

**Found by:** a model that tried the fix of searches past skipped steps, with `save_during_a_voids_redo_starts_a_false_search`.

**How it showed:** The job saved and restarted while it redid the steps before a void. It then compared a late voided step, which the bad host had spoiled, and voided sound steps or ended with code 4.

**Cause:** A regression, never released. For a checkpoint that is newer than the fault, only the last entries before the fault are read. Their first applied step was taken for the first after the checkpoint.

**Fix:** A later step stands in only if every step between is on record as skipped.

**Test:** `tests/cluster/protocol/test_skipped_steps.py`: `test_a_save_during_the_redo_compares_no_later_step`.
