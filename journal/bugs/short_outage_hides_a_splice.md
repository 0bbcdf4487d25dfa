# A short outage hid a log's two histories

**Found by:** a model that tested the stores (`store/short_outage_hides_a_splice`).

**How it showed:** With five seconds of 503s at its start, `train` went on with the history that a restore was to replace.

**Cause:** The search for a splice gave up after 3 s, so that a rotten old entry would not hold up a start.

**Fix:** It waits as long as any other read. An entry that still can't be read stops no start, so an outage of over 30 s that ends
just after the search can still hide a splice.

**Test:** `tests/store/test_mixed_copies.py`: `test_an_outage_of_some_seconds_hides_no_splice`.

**Cost:** While a bucket can't read a recent entry, each start waits for it, up to twice 30 s.
