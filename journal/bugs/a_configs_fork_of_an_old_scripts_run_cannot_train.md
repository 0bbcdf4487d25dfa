# An earlier run lost its rule of documents between a script and a config

**Found by** the model tester of these fixes to data: `a_configs_fork_of_an_old_scripts_run_cannot_train` and `an_old_runs_held_out_tokens_get_the_new_rule`.

**How it showed.** A config's fork of a script's run was made, and then refused to train. A script that resumed a config's run logged other held-out losses.

**Cause.** The [fix for start tokens](equal_start_and_end_tokens_cut_documents_wrongly.md) read a config's rule from its table and a script's from its fingerprints, but neither from the other.

**Fix.** One function tells a run's rule from either.

**Test.** `tests/data/test_equal_start_and_end.py`: `test_a_run_keeps_the_rule_that_it_began_with`.

**Cost.** None.
