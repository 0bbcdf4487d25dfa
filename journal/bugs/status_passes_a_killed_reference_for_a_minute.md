# `status` shows a killed `reference` as training for a minute

**Open.**

**Found by:** a model that tested the operator's tools (`operator/status_passes_a_killed_reference_for_a_minute`).

**How it showed:** `status --check` gave 0 four time-outs after the kill.

**Cause:** `reference` renews no lease, so `status` waits for a minute and ten steps with no entry.

**Fix:** None was tried. A shorter wait would call it down during a save or a held-out pass. It needs a lease of its own, which
hosts would have to tell from a leader's and a borrower's.

**Test:** `tests/audit/test_nothing_compared.py`, with an expected failure.

**Cost:** None.
