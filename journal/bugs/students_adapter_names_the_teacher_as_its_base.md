# A student's adapter named its teacher as its base

**Found by:** a model that tried to break the fixes to weights and exports
(`weights/students_adapter_names_the_teacher_as_its_base`).

**How it showed:** The teacher was detached, but not frozen, and came first. No release had this.

**Cause:** The leading model was chosen by `requires_grad`.

**Fix:** It is the one that the final graph trains.

**Test:** `tests/models/test_matching.py`.

**Cost:** None.
