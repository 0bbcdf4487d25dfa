# A pack of entries hid a log's two histories

**Found by:** the model tester of the operator's tools (`operator/log_pack_hides_a_splice`).

**How it showed:** A trained backup was copied over a run of more than 1,000 entries, and `train` went on with the history that it was to
replace.

**Cause:** The search read the run's pack of that folder, which still ended in the folder's own last entry.

**Fix:** It reads the entries themselves. So that a crash's leftovers don't cost that, only a checkpoint that this log never retired makes
it read them all.

**Test:** `tests/store/test_mixed_copies.py`: `test_a_pack_of_the_replaced_entries_hides_no_splice`.

**Cost:** While a run has a checkpoint that its log never named, each start reads every entry, not every pack. With 5,000 entries
on a MinIO on the same machine, that part of a start took 1.8 s in place of 0.5 s, in one try.
