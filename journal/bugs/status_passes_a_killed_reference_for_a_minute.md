# `status` showed a killed `reference` as training for a minute

**Found by:** a model that tested the operator's tools (`operator/status_passes_a_killed_reference_for_a_minute`).

**How it showed:** `status --check` gave 0 four time-outs after the kill.

**Cause:** `reference` renews no lease, so `status` waited for a minute and ten steps with no entry. A shorter wait would call it down
during a save.

**Fix:** A thread writes a file in `cluster/heartbeats/` four times in a time-out. It is no lease, so hosts need not know of it. A generation with no
heartbeat, as of an earlier release, has the old rule.

**Test:** `tests/audit/test_nothing_compared.py`: `test_a_reference_is_down_after_a_time_out_only_if_it_was_killed`. It replaces an expected
failure that ran no `reference`.

**Cost:** A thread, and a small write every 4 s.
