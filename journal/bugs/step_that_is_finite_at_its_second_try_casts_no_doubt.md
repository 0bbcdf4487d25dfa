# A step that was finite only at its second try was no evidence

**Found by:** a model tester of faults, with the script `step_that_is_finite_at_its_second_try_casts_no_doubt`.

**How it showed:** The job retried, trained on, and kept the bad host's earlier wrong step.

**Cause:** Only committed steps were compared.

**Fix:** The first try is logged, and a finite result of the same step and spec puts both tries' machines in doubt.

**Test:** `test_a_step_that_is_finite_at_its_second_try_gets_its_hosts_rechecked` in `tests/cluster/protocol/test_juries.py`.

**Cost:** The uncleared steps of all those machines are rechecked.
