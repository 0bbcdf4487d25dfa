# A readmitted machine that is still bad proves its own steps

**Found by:** a model tester of the fixes to verdicts, with the script `readmitted_machine_proves_its_own_wrong_steps`.

**How it showed:** Alone in the job, it repeated its error, and the step passed.

**Cause:** `readmit` states that it is repaired, and a lone sound machine must be able to go on after one.

**Fix:** The author of a disputed step never proves its own steps, and nor does a machine that trained them in doubt.

**Still open** for a machine that failed a self-test or spot check, or whose redo differed: the log can't tell it from a sound or repaired one. With any other machine in the job, it sits out.

**Test:** `test_a_readmitted_machine_that_is_still_bad_does_not_prove_its_own_steps` in `tests/audit/test_lasting_verdicts.py`, one of whose two cases is expected to fail.
