# A bad replacement ended the search for wrong steps

**Found by:** a tester of the fixes to voids, a model (`voids/bad_replacement_ends_the_search_for_wrong_steps`).

**How it showed:** A host that had escaped its checks was barred, and the void landed on a checkpoint. Its replacement
was barred at the same one. Over 100 wrong steps stayed, listed as cleared.

**Cause:** Only the last fault was asked for a voided try, and a newcomer's void ended the look back through the log.

**Fix:** Every fault in a row at that step counts, and a newcomer's void hides only the tries that it dropped.

**Test:** `tests/cluster/protocol/test_after_a_void.py`.

**Cost:** none.
