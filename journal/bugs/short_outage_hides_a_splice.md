# An outage hid a log's two histories

**Found by:** a model that tested the stores (`store/short_outage_hides_a_splice`).

**How it showed:** With five seconds of 503s at its start, `train` went on with the history that a restore was to replace. After a first
fix, it took an outage of over 30 s.

**Cause:** The search for a splice ended at any failed read, so that a rotten old entry would not stop a start.

**Fix:** It waits as long as any other read. After a failure it reads the newest entry, which gives 75 if the store is still down, and
searches again. Only a second failure ends it. A rotten entry that is called damaged is passed over.

**Test:** `tests/store/test_mixed_copies.py`: `test_an_outage_of_some_seconds_hides_no_splice` and
`test_nor_does_one_that_outlasts_all_patience`.

**Cost:** While a bucket can't read a recent entry, each start waits for it, up to twice 30 s.
