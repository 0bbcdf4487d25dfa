# A readmitted machine that is still bad proves its own steps

**Found by:** a model tester of the fixes to verdicts, with the script `readmitted_machine_proves_its_own_wrong_steps`.

**How it showed:** Alone in the job, it repeated its error, and the step passed.

**Cause:** `readmit` states that it is repaired, and a lone sound machine must be able to go on after one.

**Open.** The log can't tell the two cases apart. With any other machine in the job, it sits out.

**Test:** `test_a_readmitted_machine_that_is_still_bad_does_not_prove_its_own_steps` in `tests/audit/test_lasting_verdicts.py`, which is expected to fail.
