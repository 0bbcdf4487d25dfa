# A bad machine with two hosts of three overruled a sound step

**Found by:** a model tester of verdicts, with the script `recheck_voids_a_sound_step_and_commits_the_wrong_one`.

**How it showed:** After the hosts moved round, the bad row fell to its other host, and the sound step was voided.

**Cause:** A machine could keep some of its places between two redos.

**Fix:** Juries are made of whole machines ([stored verdicts](../stored-verdicts.md)).

**Test:** `test_a_bad_machine_voids_no_sound_step_and_is_barred[bad bad a]` in `tests/cluster/protocol/test_juries.py`.
