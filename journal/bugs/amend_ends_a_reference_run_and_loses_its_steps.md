# `amend` ended a run that `reference` was training

**Found by:** a model that tested the operator's tools (`operator/amend_ends_a_reference_run_and_loses_its_steps`).

**How it showed:** The command succeeded, and the trainer ended with code 2, without a save.

**Cause:** The reference took any other entry in its slot for a rival's.

**Fix:** It reads past an amendment, saves, and begins a generation with the new spec. If it has already computed a step
that the amendment changes, it goes back to its last checkpoint, as hosts do.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** None.
