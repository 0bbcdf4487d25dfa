# `--supersede` onto an older fork ended the parent at that fork's step

**Found by:** a model that tested the operator's tools, as a lead with no script. No release had it.

**How it showed:** With no `--step`, and a target that held an earlier fork with the same config, it made no fork of the last
checkpoint. It ended the parent at the earlier step, and gave 0.

**Cause:** It took the target for its own result, from a command that was cut off.

**Fix:** If that fork has been trained and the parent has saved a later step, it is refused unless `--step` names the fork's step. A fork
that was never trained can't be told from one that was cut off under a live parent, and still counts as that. Nothing is deleted either way.

**Test:** `tests/audit/test_superseding.py`: `test_a_fork_that_has_been_trained_ends_no_later_steps_unless_its_step_is_named`.

**Cost:** None.
