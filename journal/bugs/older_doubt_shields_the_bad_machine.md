# An older doubt about sound machines shielded the bad one

**Found by:** storm 10107.

**How it showed:** A readmitted bad machine spoiled the redo of step 3 over and over, and was never barred. Two sound machines decided each dispute, until the job ended with code 4. Every restart then ended at its first jury.

**Cause:** The machines with the most wrong results redo a disputed step first. Those two had one more than the bad one, and each round added one to all. And the limit on wrong results also ended a job whose jury had agreed.

**Fix:** For that choice, a result no longer counts against a machine that has since got its step right. Probation counts as one. The limit ends a job only at a difference.

**Test:** `test_an_older_doubt_about_sound_machines_does_not_shield_the_bad_one` in `tests/cluster/protocol/test_juries.py`.
