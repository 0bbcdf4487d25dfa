# `diff` passed a repaired run with other final weights

**Found by:** a model that tested the operator's tools (`operator/diff_passes_repaired_runs_with_other_weights`).

**How it showed:** After an older log had taken up a checkpoint, two runs with other last digests gave code 0.

**Cause:** Only steps with a record were compared.

**Fix:** A kept checkpoint's digest stands for its step.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
