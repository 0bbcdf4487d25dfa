# A backup by 0.3.0 with an older log didn't resume

**Found by:** a model, testing the new code, with `data/backup_of_0_3_0_with_an_older_log_does_not_resume`. No release had it.

**How it showed:** `train` ended with code 3, and advised a fork.

**Cause:** Its manifests don't say which amendments they have.

**Fix:** Those of the log's last generation count, since an amendment begins a new one. For a later generation's, the start computes the
steps again from step 0, and takes the checkpoint up if it has their digest. That `specs/` holds one spec is no proof, as it may be from the
older backup too.

An equal digest doesn't rule out an amendment that has changed no bit yet (`proof_drops_an_amendment_of_0_3_0_in_silence`). So a spec that the log
lacks still gives code 3. With none, the notice says that such an amendment is lost, as is any that an older log lacks and that had not begun. An `amend` before that start ruled
the proof out (`amend_before_train_strands_a_provable_checkpoint`), and is now told to wait for it.

**Open** if that would take over ten minutes on one host, or if the log has an amendment. No file records the fact: a run of 0.3.0 was
copied at step 2, one copy's rate was amended, and both were trained to step 10. Their manifests differ only in digests and checksums. So
the proof takes as long as the training that the checkpoint is to save. To guess would silently drop the amendment, and in time retire the
only checkpoints of the amended run. The advised fork takes no time, and loses nothing.

**Test:** `tests/store/test_restores.py`: `test_an_older_log_still_finds_a_whole_checkpoint` and
`test_an_older_log_takes_up_a_later_generation_of_an_earlier_release`, with an expected failure for a long run.

**Cost:** Up to ten minutes at such a start, on all of each host's cores.
