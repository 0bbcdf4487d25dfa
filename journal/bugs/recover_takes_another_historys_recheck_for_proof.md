# `recover` took another history's rechecks for proof

**Found by:** a model tester of the fixes to verdicts, as the suspected bug `recover_takes_another_historys_recheck_for_proof`. A test then showed it.

**How it showed:** A wrong step was rewound, redone and proven. `recover --step` of a later checkpoint from before the rewind then passed as sound.

**Cause:** The two histories have one spec, so they count as one as far as the log goes. The suspect's steps there were proven, but with other bits.

**Fix:** If any machine was suspected since that save, the first step that comes back is rechecked too. That shows whether the two histories join.

**Test:** `test_rechecks_of_the_steps_that_replaced_a_checkpoints_own_do_not_prove_it` in `tests/audit/test_lasting_verdicts.py`.
