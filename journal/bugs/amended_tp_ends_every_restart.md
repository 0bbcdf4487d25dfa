# An amended TP degree ended every restart

**Found by:** a model that tested the fixes of amendments (`amendments/amended_tp_ends_every_restart`).

**How it showed:** `layout.tp=2` was accepted for 3 ranks. The live job went on, and a restart with the same line ended
with code 2.

**Cause:** A start refuses a layout that doesn't fit, since its user has just asked for it. A resize adapts it.

**Fix:** An amended layout is adapted at a start as at a resize.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** None.
