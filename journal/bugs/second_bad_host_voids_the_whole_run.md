# A second bad host had the whole run voided

**Found by:** the tester of the record under faults, a model (`history/second_bad_host_voids_the_whole_run`).

**How it showed:** A host erred while the job redid steps after a void. The job voided one checkpoint after another,
back to step 0.

**Cause:** After a void, every redo that differed was blamed on the first try. A wrong second try shows in the digest
before any spot check can name its host.

**Fix:** After such a difference the ranks train on, and nothing is committed, until the spot checks name a host or
clear the step. Only a cleared second try sends the run further back (`cluster/protocol/backtracking.py`). If the
generation is cut short, the redo is repeated. If it reaches its last step first, the rules for any other differing redo
apply. A second host that errs only where no spot check looks [took another fix](unseen_second_bad_host_voids_the_run_backwards.md).

**Test:** `tests/cluster/protocol/test_voiding.py`.

**Cost:** Each further void waits for three sweeps.
