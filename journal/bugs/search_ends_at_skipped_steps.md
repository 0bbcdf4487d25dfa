# The search for older wrong steps ended at skipped steps

**Found by:** the model tester of the clients' record, with `record/search_ends_at_skipped_steps`.

**How it showed:** The steps between two checkpoints were skipped. The search reached them, and the job exited with 0 on top of 40 wrong updates.

**Cause:** A skipped step has the same digest whatever was computed, so its redo always agreed.

**Fix:** If no applied step is left to redo, the first voided one stands in. A generation takes the skipped steps up to it and commits nothing.
Two of 800 further schedules showed that a redo may save among the skipped steps, so the tries before such a redo count too.
Comparing losses was rejected: they show no fault of the update.

An amendment among those steps was [a bug of its own](search_ends_at_an_amendment_among_skipped_steps.md).

**Test:** `tests/cluster/protocol/test_skipped_steps.py`, `tests/cluster/test_reference_search.py`, and 100 more schedules of `test_search.py`.

**Cost:** Those skipped steps are computed twice.
