# A teacher's weights went to the student

**Found by:** a model that tested the clients (`teachers_weights_are_renamed_into_the_student`).

**How it showed:** Given only `teacher.*`, a student that holds its teacher got them itself. No release had this.

**Cause:** The search for a model in another wrapper never asked whether the names were right already.

**Fix:** A name that the model has is never taken for another wrapper's.

**Test:** `test_tensors_with_the_modules_own_names_stay_there` in `tests/models/pytorch/test_accounted_tensors.py`.
