# A fork of a checkpoint's folder was called damaged

**Found by:** a model that tested the operator's tools (`operator/advised_fork_is_called_damaged`). No release had it.

**How it showed:** `log --parents` and `replay --from` gave 3.

**Cause:** The parent's log has no digest for that step, which was taken for another digest.

**Fix:** Only another digest is damage.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** None.
