# `recover` couldn't restore a spec on a bad sector

**Found by:** the tester of the operator's tools, a model, with `recover_cannot_restore_a_spec_on_a_bad_sector`.

**How it showed:** It gave code 3.

**Cause:** It read the file to compare it, and that raised. The writers of frozen shards, starting weights and fed rows did the same.

**Fix:** All four ask `Store.holds`, for which a file that can't be read holds nothing.

**Test:** `tests/store/test_repairs.py`: `test_a_spec_on_a_bad_sector_is_restored`.

**Cost:** None.
