# New refusals kept scripts from resuming their runs of 0.5.0

**Found by:** the tester of the models' fixes, and a model that tested the operator's tools (`script_of_0_5_0_with_a_new_head_cannot_resume`).

**How it showed:** An unedited script was refused if it tied an untied import, opened a file in `forward`, or had a new head of the old one's size. The change that refused the file had also put a cache around it in `test_nor_for_a_forward_that_reads_its_surroundings`, which hid the break.

**Cause:** `pretrained` and `Job` raised those refusals before the run was known. So did those of quantized tensors, a missing buffer and NumPy's clock.

**Fix:** They are a job's `new_run_flaw`, which only the start of a new run raises. A fork raises those of the model. The test has its cases back, and now resumes the run too.

**Test:** `assert_only_resumes` in `tests/job/begun.py`, for each of them but the clock.
