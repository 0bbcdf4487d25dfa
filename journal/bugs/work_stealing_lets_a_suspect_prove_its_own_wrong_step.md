# A suspect proved its own wrong step

**Found by:** a model tester of verdicts, with the script `work_stealing_lets_a_suspect_prove_its_own_wrong_step`.

**How it showed:** It took the same row in both passes of its recheck, and `verify` passed the wrong weights.

**Cause:** Suspects took part in their own rechecks, in other places.

**Fix:** A step is proven only by a recheck that its suspect sits out ([stored verdicts](../stored-verdicts.md)).

**Test:** `test_nor_does_it_prove_its_own_wrong_one` in `tests/cluster/protocol/test_juries.py`.

**Cost:** A job that can't fit without a suspect waits. The hosts of one machine can no longer recheck each other.
