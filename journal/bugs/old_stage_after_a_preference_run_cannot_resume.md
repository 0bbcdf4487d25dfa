# A stage of 0.3.0 that began from a run with two Llamas doesn't resume with its script

**Open.**

**Found by:** a model that tested models (`models/old_stage_after_a_preference_run_cannot_resume`).

**How it showed:** With `weights="RUN"`, where that run had its frozen reference before its policy, `Job` says "None of the
model's parameters is in the weights".

**Cause:** 0.3.0 gave transformers' names to the first Llama, so the stage began from the reference. Now neither has them
in such a run, and `Job` refuses before it can learn that the stage exists.

**Fix:** None was tried. The refusal would have to wait until a new run begins. The run goes on with `stored_job`.

**Test:** `tests/frozen/test_stage_after_a_pair.py`, whose second test is expected to fail.

**Cost:** none.
