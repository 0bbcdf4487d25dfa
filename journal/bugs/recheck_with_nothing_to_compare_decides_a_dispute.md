# A recheck with nothing to compare decided a dispute

**Found by:** a model tester of verdicts, with the script `recheck_with_nothing_to_compare_decides_a_dispute`.

**How it showed:** The disputed step's record was lost, the recheck "agreed", and the sound machine got the blame.

**Cause:** An agreement covered steps that it had not compared.

**Fix:** It says how far it compared. A dispute whose step is lost counts against both sides.

**Test:** `test_a_recheck_with_nothing_to_compare_decides_nothing` in `tests/audit/test_lasting_verdicts.py`.
