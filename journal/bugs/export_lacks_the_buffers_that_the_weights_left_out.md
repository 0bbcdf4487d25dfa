# An export lacked the buffers that `weights` left out

**Found by:** a model that tested models (`models/export_lacks_the_buffers_that_the_weights_left_out`).

**How it showed:** The run computed with the module's own, but gave none back.

**Cause:** Only the given tensors were stored.

**Fix:** The module's buffers are added to the starting weights. A stored run's script resumes without them.

**Test:** `test_buffers_that_the_weights_leave_out_come_back` in `tests/models/pytorch/test_given_weights.py`.
