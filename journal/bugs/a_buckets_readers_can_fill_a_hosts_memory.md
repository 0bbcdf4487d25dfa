# A bucket's readers could fill a host's memory

**Found by:** the project's own list of known issues (K72).

**How it showed:** By reading. With the run's secret, 512 connections could each hold a frame of 1 MiB, which no plan counts.

**Cause:** Each stranger had a limit, and all together had none.

**Fix:** Their frames of over 16 KiB share 16 MiB. Smaller ones always pass, so that a newcomer's greeting does.

Readers still have the default secret, and no fix for that is possible: hosts share nothing but the bucket, and it has no object that writers can read and readers can't.
So they can still make a host look up their keys. `--secret-file` ends that. Whoever reaches a port can open connections with no secret at all.

**Test:** `tests/cluster/host/test_gate.py`: `test_strangers_large_frames_share_a_budget_that_keeps_no_newcomer_out`.

**Cost:** None.
