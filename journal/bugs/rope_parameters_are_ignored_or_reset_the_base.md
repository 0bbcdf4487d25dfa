# An import's `rope_parameters` are ignored, or reset its base

**Found by:** the tester of the models' fixes. 0.5.0 has it too.

**How it showed:** `rope_parameters = {rope_type = "linear", factor = 3}` does nothing to Gemma 3, and silently takes OLMo 2's `rope_theta` from 500,000 to 10,000.

**Cause:** The user's table replaces the published one, and transformers fills in its defaults. Gemma 3 reads only a table for each type of layer.

**Fix:** The keys are merged into the published table. Another `rope_type` drops only its scaling. A flat table for a model with several is refused, and so is a key that the default type doesn't read.

**Test:** `test_rope_parameters_keep_the_published_ones_that_they_leave_out` and the next in `tests/models/pytorch/test_accounted_tensors.py`.

**Cost:** A script whose run of 0.5.0 lost the base must now state the default base to resume it, or use `stored_job`. A config resumes as it is.
