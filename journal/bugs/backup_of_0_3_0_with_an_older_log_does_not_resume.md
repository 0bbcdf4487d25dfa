# A backup by 0.3.0 with an older log didn't resume

**Found by:** a model, testing the new code, with `data/backup_of_0_3_0_with_an_older_log_does_not_resume`. No release
had it.

**How it showed:** `train` ended with code 3, and advised a fork.

**Cause:** Its manifests don't say which amendments they have.

**Fix:** Those of the log's last generation count, since an amendment begins a new one. That `specs/` holds one spec is
no proof, as it may be from the older backup too. So a later generation's still needs the fork.

**Open** for later generations, with an expected failure in the same file. A fix is too costly, not impossible. No file records the fact: a run of 0.3.0 was copied at step 2,
one copy's rate was amended, and both were trained to step 10. Their checkpoints had the same names, and their manifests the same `spec`, `step`
and `generation`. They differ only in digests and checksums. Computing the steps again, from the last whole checkpoint that the log keeps or
from step 0, would decide it. That can take as long as the training that the checkpoint is to save, and it was not built. To guess would
silently drop the amendment, leave a log that `replay` accuses, and in time retire the only checkpoints of the amended run. The fork loses nothing.

**Test:** `tests/store/test_restores.py`: `test_an_older_log_still_finds_a_whole_checkpoint`.

**Cost:** None.
