# A dispute past the last step counted against every machine

**Found by:** a model tester of verdicts (K38, K41, storm 10108), with the script `sound_machine_cannot_go_on_after_the_advised_rewind`.

**How it showed:** After the advised rewind and `readmit`, the sound machine was still refused. In the storm, hosts rechecked the whole run twice for a dispute that had been decided.

**Cause:** The verdict was worked out from the last dispute, whatever had followed it.

**Fix:** Only the machines behind the two results are suspects, and a decided dispute leaves nothing against the right side.

**Test:** `test_the_sound_machine_goes_on_after_a_rewind_and_a_readmit` and `test_a_rewind_after_a_decided_dispute_reopens_nothing` in `tests/audit/test_lasting_verdicts.py`.
