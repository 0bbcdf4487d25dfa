# A given time-out of 15 s was ignored

**Found by:** the core's tester, a model, with `given_timeout_of_15_is_ignored.py`.

**How it showed:** With saved sums, a paused host was left out after 3 s.

**Cause:** A host's terms left the time-out out of the given settings, so only a value other than the default showed that it was given.

**Fix:** It is given like any other setting.

**Test:** `test_a_time_out_counts_as_given_at_its_default_value_too` in `tests/cluster/host/test_terms.py`.

**Cost:** none.
