# An export held tensors that its model hadn't

**Found by:** a model that tested models.

**How it showed:** A student of one layer started from its teacher's folder of two. Its export had both layers, so samebits refused to load it.

**Cause:** A run keeps every starting tensor that no parameter takes, since the module's buffers and unread layers are among them. Nothing said which of them the module had.

**Fix:** The job records those that it hasn't as `foreign_tensors`, and `export` and `state_dict` leave them out. Dropping them from the starting weights would have changed the fingerprint that stored runs resume by.

**Left:** A run that 0.6.0 began has no such record.

**Test:** `test_a_student_leaves_out_the_layers_that_only_its_teachers_folder_has` in `tests/interop/export/test_as_loaded.py`.
