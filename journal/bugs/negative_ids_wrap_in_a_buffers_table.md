# A negative id wrapped in a buffer's table

**Found by:** a model that tested models (`models/negative_ids_wrap_in_a_buffers_table`).

**How it showed:** An id of -1 took the last row, where PyTorch raises.

**Cause:** `embedding` of a buffer and `index_select` went through the rule for `x[ids]`.

**Fix:** They don't wrap, so the job ends with a message.

**Test:** `test_a_negative_id_into_a_buffer_ends_the_job` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
