# Amended `eval` settings reached the redone steps before the amendment

**Found by:** the model tester of the clients' record, with `amended_eval_setting_reaches_earlier_steps`. Release 0.3.0 has it.

**How it showed:** After a kill, `eval.batches` was amended. The resume logged and delivered other held-out losses for steps that were committed before.

**Cause:** A generation took the settings that were due at the last committed step, even if it began at an earlier checkpoint.

**Fix:** It takes the `eval` keys that were due at its checkpoint. Other settings change no result, and may be what lets the job start, so they hold at once.

**Open** if the host's own config has the amended `eval.batches` too, as a model tester of the fix found. The redone steps are then scored with the new value. The weights are not affected.
No fix was coded for that. The last test is expected to fail, and passes if the host keeps the old value.

**Test:** `tests/cluster/test_redone_scores.py`.
