# A far-off amendment turned kept leaves off

**Found by:** the tester of faults, a model, with `far_off_amendment_turns_kept_leaves_off.py`.

**How it showed:** While an amendment waited for step 900, no change of hosts kept a leaf.

**Cause:** Any amendment that had yet to begin withheld the permit.

**Fix:** Only one that begins within the open steps does.

**Test:** `test_hosts_keep_their_leaves_while_an_amendment_is_far_off` in `tests/cluster/protocol/test_amendment_timing.py`.

**Cost:** none.
