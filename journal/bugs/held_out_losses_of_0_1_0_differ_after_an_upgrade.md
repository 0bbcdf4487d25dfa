# Held-out losses of 0.1.0 differ after an upgrade

**Found by:** a model, testing the operator's tools, as a lead.

**How it showed:** A killed run of 0.1.0 went on with held-out losses that differed from that release's by 2e-7.

**Cause:** Release 0.2.0 changed [their sum](../one-held-out-loss.md) on purpose, and its changelog says so. No trained bit depends on them.

**Fix:** None is needed. Three such runs were killed after step 42, and both releases took each on to step 900. All digests and training losses were equal, and each run replayed from step 1. Held-out losses differed by at most 4.8e-7.

**Test:** `tests/frozen` resumes and replays runs of 0.1.0.

**Cost:** None.
