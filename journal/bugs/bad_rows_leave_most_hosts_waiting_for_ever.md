# Bad rows got a sound host dismissed

**Found by:** the tester of `cluster`, a model, with `cluster/bad_rows_leave_most_hosts_waiting_for_ever.py`.

**How it showed:** The quickest host ended alone, and seven waited for ever.

**Cause:** Hosts move by one place, so it got bad rows three times. Other witnesses counted only in generations without it.

**Fix:** A failure that three hosts have had, and not all of them each time, is the job's. A needed host ends alone only once it has failed as often as there are places, up to eight.

**Test:** `test_bad_work_on_neighbouring_hosts_ends_all_of_them` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** Up to five more generations before a bad host that is needed makes way.
