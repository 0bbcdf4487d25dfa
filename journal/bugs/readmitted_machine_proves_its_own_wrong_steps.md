# A readmitted machine that is still bad proves its own steps

**Found by:** a model tester of the fixes to verdicts, with the script `readmitted_machine_proves_its_own_wrong_steps`.

**How it showed:** Alone in the job, it repeated its error, and the step passed.

**Cause:** `readmit` states that it is repaired, and a lone sound machine must be able to go on after one.

**Fix:** `readmit` proves nothing, whatever the evidence was. A machine that the job can't spare redoes its steps once, which may show them wrong, and then trains on, unproven.

**Wrong guesses:** The first fix made exceptions by the kind of evidence, but the log can't tell a bad redo of a sound step from its mirror image. Dropping the machine's own redo was simpler, but a repaired one then built on wrong steps that it would have found.

**Cost:** After a bad install, a user with one machine needs a second once, or must export by the checkpoint's folder.

**Test:** `test_a_readmitted_machine_that_is_still_bad_does_not_prove_its_own_steps` in `tests/audit/test_lasting_verdicts.py`.
