# `replay` passed a mixture with weights that the run never had

**Found by:** a model that tested the fixes of amendments (`amendments/replay_passes_a_mixture_with_other_weights`).

**How it showed:** A script that set only `data` passed with any weights, and `stored_job` trained on with the run's
own.

**Cause:** A mixture's fingerprint doesn't have its weights in it.

**Fix:** A dataset that is brought is compared with its weights too.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** `stored_job` refuses a mixture whose weights the run never had.
