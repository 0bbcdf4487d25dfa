# A sound run never passes `verify` once its parent is deleted (open)

**Found by:** the model that [fixed K10](unproven_fork_passes_once_its_parent_cannot_be_read.md), as a cost of that fix.

**How it showed:** `verify` of a sound fork, or of a run from `weights=RUN`, gives 2 for good.

**Cause:** A deleted parent looks like one that has moved, and has since found the child's first state wrong.

**Fix:** None yet. Keep the parent.

**Test:** `test_a_sound_run_passes_verify_after_its_parent_is_deleted` in `tests/audit/test_lasting_verdicts.py`, an expected failure.
