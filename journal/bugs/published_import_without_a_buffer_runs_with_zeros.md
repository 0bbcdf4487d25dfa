# A missing buffer ran as zeros

**Found by:** a model that tested models (`models/published_import_without_a_buffer_runs_with_zeros`).

**How it showed:** DeepSeek-V3 without its router's bias chose other experts, with no message.

**Cause:** Only missing parameters were refused.

**Fix:** A missing buffer is refused if the job reads its layer, unless `ignore` names it.

**Test:** `test_a_missing_buffer_is_refused` in `tests/models/pytorch/test_accounted_tensors.py`.
