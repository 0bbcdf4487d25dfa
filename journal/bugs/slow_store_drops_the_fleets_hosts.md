# A slow store had most hosts left out

**Found by:** a model reviewer, and shown by a model tester.

**How it showed:** Uploads took 2.2 watchdogs for all hosts alike. Three of four hosts were dropped, where lockstep kept all.

**Cause:** The table named every owner that had made no move for a watchdog. And a fleet's uploads were hidden from the watchdog, which waits three times as long for those.

**Fix:** Owners that are late together get three watchdogs. A fleet's hosts report their uploads' waits as lockstep's do.

**Test:** `tests/cluster/protocol/fleet/test_uploads.py`: `test_uploads_that_are_slow_for_all_hosts_are_waited_for`. `tests/fleet/table/test_waits.py`: `test_owners_that_all_stand_still_are_waited_for`.

**Cost:** None is known. If the store slows down when just one owner has yet to upload, that one may still be left out.
