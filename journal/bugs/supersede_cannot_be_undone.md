# `fork --supersede` could not be undone

**Found by:** a model that checked the record under faults (`history/supersede_cannot_be_undone`).

**How it showed:** The documented `amend --set train.steps` was refused. So was lengthening a job that had run past a
smaller length.

**Cause:** An amendment could not begin after the spec's last step, though the job had committed later ones.

**Fix:** It may begin after the last committed step, whatever the spec's length.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** None.
