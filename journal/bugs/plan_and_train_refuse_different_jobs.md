# `plan` accepted what `train` refused, and refused its own remedy

**Found by:** a trial as a new user. `plan` laid out a feed in stages. It also said that a job fits with 525 hosts, and refused that many for their 16,800 ranks.

**Cause:** The rule for feeds was in the leader's code, above the function that both called. The search for a remedy knew the limit on hosts, but not that on ranks.

**Fix:** The leader, `plan` and the remedy all ask `planning/placing.py`. `plan` and a new run share the checks of `job/startable.py`. The remedy stays within both limits.

**No fix:** `plan` reads no weights, so it doesn't look for infinities in them, or compare an import with PyTorch.

**Test:** `tests/planning/test_plan.py`.
