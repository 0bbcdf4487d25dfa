# A stage of 0.3.0 that began from a run with two Llamas didn't resume with its script

**Found by:** a model that tested models (`models/old_stage_after_a_preference_run_cannot_resume`).

**How it showed:** With `weights="RUN"`, where that run had its frozen reference before its policy, `Job` said "None of the
model's parameters is in the weights".

**Cause:** 0.3.0 gave transformers' names to the first Llama, so the stage began from the reference. Now neither has them in
such a run, and `Job` refused before it could learn that the stage exists.

**Fix:** If the names of 0.3.0 give the model more of its parameters, `Job` takes those, with a flaw. So a stored stage
resumes and replays, and a new one is refused with the way to choose a part.

**Test:** `tests/frozen/test_stage_after_a_pair.py`.

**Cost:** Such a run's weights are read twice.
