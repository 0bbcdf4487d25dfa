# Amended `eval` settings reached the redone steps before the amendment

**Found by:** the model tester of the clients' record, with `amended_eval_setting_reaches_earlier_steps`. Release 0.3.0 has it.

**How it showed:** After a kill, `eval.batches` was amended. The resume logged and delivered other held-out losses for steps that were committed before.

**Cause:** A generation took the settings that were due at the last committed step, even if it began at an earlier checkpoint.

**Fix:** It takes the `eval` keys that were due at its checkpoint. Other settings change no result, and may be what lets the job start, so they hold at once.

A model tester of that fix found that the new value still reached those steps if a host's config had it too. A host's value that equals an amended one now gives way to the
last generation's, which the new generation records in its turn. Releases 0.1.0 and 0.2.0 recorded no settings, so there is none to go back to.

**Test:** `tests/cluster/test_redone_scores.py`.

**Cost:** A generation that redoes steps keeps the old value for its new steps too, up to the amendment. Keeping it in every generation overrode a config's own value (`configs_own_eval_value_is_ignored`).
