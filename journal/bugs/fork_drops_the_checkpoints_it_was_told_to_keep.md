# A fork that was started with no config lost its settings

**Found by:** a model that tested the operator's tools (`operator/fork_drops_the_checkpoints_it_was_told_to_keep`).

**How it showed:** It kept none of the checkpoints that its config's `keep_every` asked for.

**Cause:** Settings were read from the last generation, which a new fork lacks.

**Fix:** A fork records its config's settings in its sources. For an untrained fork of an earlier release, a notice says
that there are none.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** A new key in a fork's sources.
