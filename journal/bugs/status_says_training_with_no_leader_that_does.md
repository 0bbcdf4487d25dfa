# `status --check` passed jobs that took no step

**Found by:** two model testers.

**How it showed:** `status` said `training` for a fleet that waited for room, for a restored run with no host, and for a dead job whose leader's clock had been an hour ahead.

**Cause:** A leader said `training` once its ranks were ready, whatever happened next. Without a lease, a recent entry counted as a sign of life. And the lease was ordered against the log by two writers' clocks.

**Fix:** A leader that lacks room says `waiting`. Only a lease or a heartbeat is a sign of life, and one from the future counts only if it is renewed. A lease names the log's length, which orders it against entries.

**Test:** `tests/audit/test_activity.py`, and `test_a_leader_that_waits_for_room_says_so` in `tests/cluster/protocol/fleet/test_room.py`. Three older tests had made up a job from entries alone, and now give it a lease.

**Cost:** `status` waits for up to a time-out if the lease is from the future. A `reference` of a release that wrote no heartbeat shows as `down`. A leader whose clock is behind the reader's by a time-out still shows as `down`. A model tester then showed that a dead job's lease from the future passes for one time-out, when the reader's clock reaches it. That is open.
