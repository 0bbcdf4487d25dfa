# A slow `on_step` missed steps when one of `train`'s hosts came back

**Found by:** a model that tested the connectors (`connectors/slow_callback_misses_steps_when_a_host_returns`).

**How it showed:** With three hosts, a slow callback and one host paused for a while, hundreds of committed steps never
reached `on_step`.

**Cause:** The launcher read each agent's pipe in turn. The agent that had been out had no backlog, so its new plan
overtook the others' steps, which were then dropped as those of an old generation.

**Fix:** A plan that would skip steps waits, with all that its agent says after it, until the others have caught up,
have ended, or have been silent for a time-out (`cluster/host/backlog.py`).

**Test:** `tests/cluster/host/test_backlog.py`.

**Cost:** If the agent that knows the missing steps is paused, the display waits for up to two time-outs. Training
doesn't.
