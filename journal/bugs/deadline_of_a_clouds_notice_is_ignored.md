# The deadline in a cloud's notice was ignored

**Found by:** a model, reading public reports and outside specs.

**How it showed:** With `cluster.notice = 600`, a host trained on past Google's 30 s. Another left six days before an event in Azure.

**Cause:** A notice was only a text, and counted as SIGTERM.

**Fix:** It has a deadline, and counts from 15 minutes before that. The leader plans by it, and the host goes 3 s before it in any case.

**Test:** `tests/cluster/host/test_notices.py`, and `test_a_clouds_deadline_comes_before_a_longer_stated_notice` in `tests/cluster/protocol/test_spot_fleet.py`.
