# After an upgrade of PyTorch, an edit that the first rows do not show passes

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** With another version of PyTorch on record, a module whose target `y * y` became `y`, for values that are 1
in the first rows, resumed with its stored graph.

**Cause:** Another library's capture can't be repeated, so [the two graphs are compared](../edit-or-upgrade.md) by their
numbers and their results.

**Fix:** **Open.** Nothing was built. Comparing the operations too would refuse unedited modules, since other operations are
just what an upgrade brings. The run goes on with its own graph and bits, and `train` says so.

**Test:** The last of `tests/models/pytorch/test_resuming.py`, which is expected to fail.

**Cost:** none.
