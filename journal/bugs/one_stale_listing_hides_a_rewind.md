# One stale listing hides a rewind

**Found by:** a model tester, in the last check of the promises under faults (`one_stale_listing_hides_a_confirmed_rewind`).

**How it showed:** A proxy left the last entry out of one listing, and `status` showed the step from before a `rewind` that had ended with 0.

**Cause:** `RunLog._read_tail` takes a second listing that has moved on for a writer at work, and reads no further.

**Open,** with no fix tried. It could read through the second listing's last entry.

**Test:** `tests/store/test_stale_listing.py`, whose first case is expected to fail.
