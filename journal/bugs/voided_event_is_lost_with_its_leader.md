# No host heard of a void if its leader died at once

**Found by:** a tester of the record under faults, a model (`record/voided_event_is_lost_with_its_leader`).

**How it showed:** The steps were voided and redone, but `on_event` got no `Voided`, and no line named `readmit`.

**Cause:** Only the leader that wrote the entry sent the notice.

**Fix:** Until the next generation begins, any leader tells each of the job's hosts that comes to it. A launcher already shows a notice only once.

**Test:** `tests/cluster/protocol/test_returning_hosts.py`.

**Cost:** none.
