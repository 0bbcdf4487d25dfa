# An interrupted `--supersede` couldn't be run again

**Found by** the tester of connectors, a model: `connectors/interrupted_supersede_cannot_be_run_again`.

**How it showed.** After an outage between the fork's first entry and the parent's amendment, the same line was refused, and the parent trained on.

**Cause.** `fork` didn't know its own result.

**Fix.** With `--supersede`, a target that has this parent, step and spec goes on to the amendment, unless that was written too. A plain fork is still refused, since its parent may have a later checkpoint by then.

**Test.** `tests/audit/test_superseding.py`: `test_a_supersede_that_was_cut_off_can_be_run_again`.

**Cost.** None.
