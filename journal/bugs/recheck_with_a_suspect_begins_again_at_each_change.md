# A recheck with a suspect never ended on a changing fleet

**Found by:** an earlier design review (K39).

**How it showed:** Each change of hosts began both passes again.

**Cause:** The first pass proved nothing, so it wasn't logged.

**Fix:** Each pass proves steps for the machines that sit out, and logs its progress. An interrupted pass is finished before another begins.

**Test:** `test_rechecks_with_suspects_end_though_they_are_cut_short_again_and_again` in `tests/cluster/protocol/test_juries.py`.
