# A machine whose redos were not finite was not barred

**Found by:** storm 10107 (K37).

**How it showed:** It and a sound host sat through doubling quarantines.

**Cause:** Only spot checks could name a machine, and its redos ended before any.

**Fix:** Such a redo is a result like any other, and juries follow it in place of quarantines. A machine is barred once it has been in two wrong results, and alone in one.

**Test:** `test_a_host_that_spoils_a_total_of_all_ranks_is_found_by_halving` in `tests/cluster/protocol/test_quarantine.py`.
