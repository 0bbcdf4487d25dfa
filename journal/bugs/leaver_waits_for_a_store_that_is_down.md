# A leaver stayed for a minute in an outage

**Found by:** the tester of `history`, a model, with `history/leaver_waits_for_a_store_that_is_down.py`.

**How it showed:** SIGTERM took 61 s, and ended in an error.

**Cause:** Only the leader could dismiss a host, and it needs the store for that.

**Fix:** A leaver goes once its leader has lacked the store for 80% of a notice. Ctrl-C sets no such deadline.

**Test:** `test_a_leaver_waits_out_only_its_notice_in_an_outage` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** A leaver whose grace period is longer than `cluster.notice` no longer saves if the store comes back within that minute.
