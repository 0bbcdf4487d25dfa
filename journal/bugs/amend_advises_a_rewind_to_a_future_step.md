# `amend` advised a rewind to a step that was still to come

**Found by:** a model that tested the operator's tools (`operator/amend_advises_a_rewind_to_a_future_step`).

**How it showed:** The refusal of an early skip said to rewind, and `rewind` refused that.

**Cause:** One message served committed and later steps.

**Fix:** For a later step it says which `--step` to give.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** None.
