# An old entry that couldn't be read ended every sweep

**Found by:** a model that tested the stores, as a lead with no script.

**How it showed:** With a failed save near that entry, no retired checkpoint was deleted any more. Where the entry counts as damaged, as
after an I/O error, packing its folder raised that at each save.

**Cause:** One failed read ended the whole sweep.

**Fix:** A folder whose entries can't be read stays, and the others go. A folder of the log with a damaged entry gets an empty pack.

**Test:** `tests/store/test_sweep.py`: `test_an_old_entry_that_cannot_be_read_ends_no_sweep`.

**Cost:** In a bucket each sweep still asks for that entry, and the failed save stays.
